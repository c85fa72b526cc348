fn main() {
    // Each has its wrapper in `src/pinned_io.rs`.
    for function in ["read", "write", "pread64", "pwrite64", "recv", "send", "writev", "sendmsg", "epoll_wait"] {
        println!("cargo::rustc-link-arg=-Wl,-wrap,{function}");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
