// Preloaded, it puts the wall clock ahead by the seconds in the file $WALL_AHEAD, which can change as it runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#include <stdlib.h>
#include <sys/mman.h>

static volatile long *ahead_s;

static int read_clock(int clock, struct timespec *now) {
    long result = SYS_clock_gettime;
    asm volatile("syscall" : "+a"(result) : "D"((long)clock), "S"(now) : "rcx", "r11", "memory");
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *ahead_s;
    return result;
}

__attribute__((constructor)) static void divert(void) {
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};  // mov rax, target; jmp rax
    void *target = read_clock, *vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
    int memory = open("/proc/self/mem", O_RDWR), file = open(getenv("WALL_AHEAD"), O_RDONLY);
    ahead_s = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0);
    memcpy(jump + 2, &target, sizeof target);
    (void)!pwrite(memory, jump, sizeof jump, (off_t)dlsym(vdso, "__vdso_clock_gettime"));
    close(memory);
    close(file);
}
