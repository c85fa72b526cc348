//! What a simulated machine pays. `journal/simulating-at-scale.md` says where each default was measured.

use clap::Args;
use upwell_protocol::Duration;

#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = "Costs")]
pub struct Costs {
    /// Between any two machines, pauses aside. A short one makes the simulation slow, since machines meet every half of
    /// it.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(2..))]
    pub round_trip_us: u64,
    /// The mean length of a link's pauses, of which it has about seventy a second.
    #[arg(long, default_value_t = 500.0)]
    pub pause_us: f64,
    /// Of a host's link, each way.
    #[arg(long, default_value_t = 10_000.0)]
    pub link_mbit: f64,
    /// Of a rack's link to all others, each way. By default it is never the limit.
    #[arg(long)]
    pub rack_mbit: Option<f64>,
    /// For the disk to sync a small write.
    #[arg(long, default_value_t = 200.0)]
    pub sync_us: f64,
    /// Of the disk's writes, in MB a second.
    #[arg(long, default_value_t = 500.0)]
    pub disk_mb_s: f64,

    /// For a thread that was asleep to wake and refill its caches.
    #[arg(long, default_value_t = 40.0)]
    pub wake_us: f64,
    /// For a node to send or receive one packet: all that it has for one peer in one turn. On loopback it is 8.
    #[arg(long, default_value_t = 20.0)]
    pub packet_us: f64,
    /// What each such packet costs its host besides. Virtual machines whose traffic goes through a tunnel pay 60.
    #[arg(long, default_value_t = 0.0)]
    pub tunnel_us: f64,
    /// For a node to read from or write to one client, or to hand work to one of its own threads.
    #[arg(long, default_value_t = 8.0)]
    pub syscall_us: f64,
    /// For a busy node to have one of its own threads, which is awake, do a read or a write instead.
    #[arg(long, default_value_t = 1.0)]
    pub lending_us: f64,
    /// For a node to act on the first request that a client has written. With warm caches it is 3.
    #[arg(long, default_value_t = 14.0)]
    pub request_us: f64,
    /// For a node to act on each further request, a message, or any other news.
    #[arg(long, default_value_t = 3.0)]
    pub input_us: f64,
    /// For a node to encrypt, copy and check a thousand bytes.
    #[arg(long, default_value_t = 1.0)]
    pub kilobyte_us: f64,
    /// For a node to apply a thousand bytes of shard messages, or of a log, to its tables.
    #[arg(long, default_value_t = 15.0)]
    pub records_kilobyte_us: f64,
    // The gain was not measured. Off so that a seed repeats. Turn it on to look for work that grows with the cluster.
    // See journal/simulating-at-scale.md.
    /// Make a node's turn last at least as long as its code took on this computer. That shows work which no count
    /// reflects, such as a scan of all members, but the run is no longer the same each time.
    #[arg(long)]
    pub charge_host_time: bool,

    /// For Python to make one request or begin one step.
    #[arg(long, default_value_t = 40.0)]
    pub python_us: f64,
    /// For a worker to be forked and say hello. A node forks one at a time, in an eighth of this.
    #[arg(long, default_value_t = 8000.0)]
    pub worker_start_us: f64,
}

impl Costs {
    pub fn latency(&self) -> Duration {
        Duration::from_micros(self.round_trip_us / 2)
    }

    pub fn write(&self, size_bytes: u64) -> Duration {
        micros(size_bytes as f64 / self.disk_mb_s)
    }

    pub fn applying_us(&self, size_bytes: u64) -> f64 {
        self.records_kilobyte_us * size_bytes as f64 / 1e3
    }

    pub fn handling_us(&self, size_bytes: u64) -> f64 {
        self.kilobyte_us * size_bytes as f64 / 1e3
    }
}

/// To the nearest microsecond, which is as fine as the clock is.
pub fn micros(us: f64) -> Duration {
    Duration::from_micros((us + 0.5) as u64)
}
