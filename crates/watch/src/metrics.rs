//! One node's figures, in Prometheus's text format. Those of programs are in `user_metrics`.

use upwell_protocol::watch::{BOUNDS_US, Direction, Histogram, Observation, Transfers};
use upwell_protocol::{SlowPart, UNIT, View};

#[derive(Default)]
struct Page(String);

impl Page {
    fn heading(&mut self, name: &str, kind: &str, help: &str) {
        self.0 += &format!("# HELP upwell_{name} {help}\n# TYPE upwell_{name} {kind}\n");
    }

    fn sample(&mut self, name: &str, value: impl ToString) {
        self.0 += &format!("upwell_{name} {}\n", value.to_string());
    }

    fn one(&mut self, name: &str, help: &str, value: impl ToString) {
        self.heading(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
        self.sample(name, value);
    }

    fn split(&mut self, name: &str, help: &str, label: &str, values: &[(&str, u64)]) {
        self.heading(name, "counter", help);
        values.iter().for_each(|(which, value)| self.sample(&format!("{name}{{{label}=\"{which}\"}}"), value));
    }

    fn directions(&mut self, name: &str, help: &str, transfers: &Transfers, value: fn(&Direction) -> f64) {
        self.heading(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
        for (which, direction) in [("sending", &transfers.sending), ("receiving", &transfers.receiving)] {
            self.sample(&format!("{name}{{direction=\"{which}\"}}"), value(direction));
        }
    }

    fn transfers(&mut self, all: &Transfers) {
        let by_purpose =
            |it: Direction| Vec::from_iter(["awaited", "repair", "checkpoint"].into_iter().zip(it.moved_bytes));
        self.split("blob_sent_bytes_total", "Large values sent to other nodes.", "purpose", &by_purpose(all.sending));
        self.split("blob_received_bytes_total", "Those received.", "purpose", &by_purpose(all.receiving));
        self.one("blob_repeated_bytes_total", "Those that were received twice, or in vain.", all.repeated_bytes);
        self.directions("blob_waiting_bytes", "Held back by flow control.", all, |it| it.waiting_bytes as f64);
        self.directions("link_window_bytes", "How much may be in flight.", all, |it| it.window_bytes as f64);
        let help = "How much longer than their quickest pieces have lately taken.";
        self.directions("link_queueing_seconds", help, all, |it| it.queueing_us as f64 / 1e6);
        let help = "For how long the link has had all that it could carry.";
        self.directions("link_busy_seconds_total", help, all, |it| it.busy_us as f64 / 1e6);
        self.one("link_congested", "Whether the network is this node's limit.", u8::from(all.congestion.is_congested));
    }

    fn slow_nodes(&mut self, view: Option<&View>) {
        let slow = || view.into_iter().flat_map(View::slow_nodes);
        self.one(
            "slow_nodes",
            "Nodes of the cluster that count as slow, having held up others' saves.",
            slow().count(),
        );
        self.heading("slow_node_save_seconds", "gauge", "How long each of those took over such a save, and why.");
        for (info, slowness) in slow() {
            let cause = match slowness.cause {
                SlowPart::Disk => "disk",
                SlowPart::Link => "link",
                SlowPart::LargeValues => "large_values",
            };
            let machine = info.machine.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
            let labels = format!(r#"node="{}",machine="{machine}",cause="{cause}""#, info.peer.node);
            self.sample(&format!("slow_node_save_seconds{{{labels}}}"), slowness.took().as_secs_f64());
        }
    }

    fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.heading(name, "histogram", help);
        let bounds = BOUNDS_US.iter().map(|us| (*us as f64 / 1e6).to_string()).chain(["+Inf".to_owned()]);
        let mut total = 0;
        for (bound, count) in bounds.zip(histogram.counts) {
            total += count;
            self.sample(&format!("{name}_bucket{{le=\"{bound}\"}}"), total);
        }
        self.sample(&format!("{name}_sum"), histogram.sum_us as f64 / 1e6);
        self.sample(&format!("{name}_count"), total);
    }
}

pub(crate) fn render(Observation { status, usage, account, .. }: &Observation) -> String {
    let (mut page, totals, counts) = (Page::default(), &account.totals, &status.counts);
    page.one("ready", "Whether the node's shard is at home and saving.", u8::from(status.ready));
    page.slow_nodes(status.view.as_ref());
    let finished = [("task", totals.tasks), ("call", totals.calls)];
    page.split("finished_total", "Tasks and calls that ended here, replays included.", "kind", &finished);
    let started = [("here", counts.tasks_started_where_made), ("elsewhere", counts.tasks_started_for_others)];
    page.split("tasks_started_total", "Tasks started here, by where they were made.", "made", &started);
    page.one("errors_total", "Exceptions, crashes, and jobs that the engine ended.", totals.errors);
    page.one("crashes_total", "Jobs whose worker died under them.", totals.crashes);
    page.one("copies_dropped_total", "Living copies that were replaced, as for being slow.", totals.copies_dropped);
    page.one("held_back_total", "Times that a caller had to wait, as its work was backing up.", totals.held_back);
    page.one("values_rebuilt_total", "Lost values that were recomputed.", counts.blobs_rebuilt);
    page.one("worker_cpu_seconds_total", "Processor time of workers.", usage.worker_cpu_us as f64 / 1e6);
    page.one("free_cpus", "CPUs that no task, actor or group holds.", account.free.cpu as f64 / UNIT as f64);
    page.one("free_gpus", "GPUs that no task, actor or group holds.", account.free.gpus() as f64 / UNIT as f64);
    page.one("memory_used_bytes", "Of the machine, or of the node's container.", usage.memory_used_bytes);
    page.one("memory_bytes", "All that the machine has, or the container's limit.", usage.memory_bytes);
    if let Some(disk) = status.disk {
        page.one("disk_free_bytes", "On the disk that has the node's folder.", disk.free_bytes);
    }
    page.one("running", "Tasks and calls that workers have.", account.running);
    page.one("queued", "Jobs in the node's own queue.", account.queued);
    page.one("jobs", "Tasks and actors in the shards that the node leads.", counts.work_items);
    page.one("actors", "Actors that have a worker here.", account.actor_count);
    page.one("workers", "Worker processes.", counts.workers);
    page.one("objects", "Objects that the node's shards hold.", counts.objects);
    page.one("blob_bytes", "Large values in memory or on disk, copies included.", usage.blob_bytes);
    page.one("store_bytes", "The size of the object store's memory.", usage.store_bytes);
    page.one("messages_sent_total", "Messages to other nodes.", counts.traffic.messages_sent);
    page.one("message_bytes_sent_total", "Their size.", counts.traffic.message_bytes_sent);
    page.one("connections", "Open connections to other nodes.", counts.traffic.connections_open);
    page.transfers(&account.transfers);
    let help = "From handing a step to a free worker until its result is back, less the time that it ran.";
    page.histogram("overhead_seconds", help, &totals.overhead);
    page.histogram("save_seconds", "A sample of the time until every copy has a batch of the log.", &totals.saves);
    page.0
}
