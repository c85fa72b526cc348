// Preloaded, it puts the wall clock ahead by as much as the time namespace's boot clock is ahead of its monotonic one.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long ask_kernel(long clock, struct timespec *now) {
    long result = SYS_clock_gettime;
    asm volatile("syscall" : "+a"(result) : "D"(clock), "S"(now) : "rcx", "r11", "memory");
    return result;
}

static int read_clock(int clock, struct timespec *now) {
    long result = ask_kernel(clock, now);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        struct timespec monotonic, boot;
        ask_kernel(CLOCK_MONOTONIC, &monotonic);
        ask_kernel(CLOCK_BOOTTIME, &boot);
        now->tv_sec += (boot.tv_sec - monotonic.tv_sec + 5) / 10 * 10;
    }
    return result;
}

__attribute__((constructor)) static void divert(void) {
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};  // mov rax, target; jmp rax
    void *target = read_clock, *vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
    int memory = open("/proc/self/mem", O_RDWR);
    memcpy(jump + 2, &target, sizeof target);
    (void)!pwrite(memory, jump, sizeof jump, (off_t)dlsym(vdso, "__vdso_clock_gettime"));
    close(memory);
}
