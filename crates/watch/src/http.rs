//! Just enough of an HTTP server: one `GET` to a connection, within limits that a stranger cannot stretch.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak, mpsc, mpsc::SyncSender};
use std::thread;
use std::time::{Duration, Instant};

/// Beyond this many, each new connection pushes out the oldest. Otherwise idle ones could keep out a liveness probe,
/// and so have the node killed.
const MAX_CONNECTIONS: usize = 64;
/// The thread of a connection that is pushed out lives on until it has its answer.
const MAX_THREADS: usize = 4 * MAX_CONNECTIONS;
pub(crate) const QUICK_BYTES: usize = 32 << 10;
const BACKLOG: libc::c_int = 4096;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Tracebacks and labels come from users' programs, so the page may run nothing but its own files.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

type Answer = Arc<dyn Fn(Request) -> Response + Send + Sync>;

pub struct Request<'a> {
    pub path: &'a str,
    pub bearer: &'a [u8],
}

#[derive(Debug, thiserror::Error)]
#[error("Only GET is served.")]
pub struct NotGet;

impl<'a> Request<'a> {
    /// `None` until all of its head is here.
    pub fn parse(bytes: &'a [u8]) -> Result<Option<Self>, NotGet> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        match (request.parse(bytes), request.method, request.path) {
            (Ok(httparse::Status::Partial), ..) => Ok(None),
            (Ok(_), Some("GET"), Some(target)) => {
                let authorization = request.headers.iter().find(|it| it.name.eq_ignore_ascii_case("authorization"));
                let bearer = authorization.and_then(|it| it.value.strip_prefix(b"Bearer ")).unwrap_or_default();
                Ok(Some(Request { path: target.split_once('?').map_or(target, |(path, _)| path), bearer }))
            }
            _ => Err(NotGet),
        }
    }
}

pub(crate) struct Response {
    pub status: u16,
    pub content_type: &'static str,
    pub body: String,
}

impl Response {
    pub fn text(status: u16, text: impl ToString) -> Self {
        Response { status, content_type: "text/plain", body: text.to_string() + "\n" }
    }

    fn encode(&self) -> String {
        let Response { status, content_type, body } = self;
        let head = format!(
            "HTTP/1.1 {status} \r\nContent-Type: {content_type}; charset=utf-8\r\nContent-Length: {}\r\n\
         Content-Security-Policy: {POLICY}\r\nX-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n\
         Connection: close\r\n\r\n",
            body.len()
        );
        head + body
    }
}

/// The accepting thread must keep up with a flood, or the kernel drops everybody's connections. So it starts a thread
/// only for a request that `is_trusted`, which nothing pushes out. `quick` answers at once what any stranger may ask,
/// in at most [`QUICK_BYTES`].
pub(crate) fn serve(
    listener: TcpListener,
    quick: impl Fn(&Request) -> Option<Response>,
    is_trusted: impl Fn(&Request) -> bool,
    answer: impl Fn(Request) -> Response + Send + Sync + 'static,
) -> ! {
    configure(&listener);
    let (answer, mut buffer): (Answer, _) = (Arc::new(answer), vec![0; MAX_REQUEST_BYTES]);
    let [whole, unfinished] = [(); 2].map(|()| serve_strangers(answer.clone()));
    loop {
        let Ok((mut stream, _)) = listener.accept() else {
            thread::sleep(ACCEPT_PAUSE);
            continue;
        };
        let count = stream.set_nonblocking(true).and_then(|()| stream.peek(&mut buffer)).unwrap_or(0);
        match Request::parse(&buffer[..count]).ok().flatten() {
            Some(request) if let Some(response) = quick(&request) => {
                _ = stream.read(&mut buffer).and_then(|_| stream.write_all(response.encode().as_bytes()));
            }
            Some(request) if is_trusted(&request) => start_conversation(stream.into(), answer.clone()),
            Some(_) => _ = whole.try_send(stream),
            None => _ = unfinished.try_send(stream),
        }
    }
}

/// Gives a thread to each connection that is sent, as far as there is room.
fn serve_strangers(answer: Answer) -> SyncSender<TcpStream> {
    let (sender, streams) = mpsc::sync_channel(MAX_CONNECTIONS);
    _ = thread::Builder::new().name("http".into()).spawn(move || {
        let (counted, mut open) = (Arc::new(move |request: Request| answer(request)), VecDeque::new());
        for stream in streams.iter().filter(|_| Arc::strong_count(&counted) <= MAX_THREADS).map(Arc::new) {
            make_room(&mut open);
            open.push_back(Arc::downgrade(&stream));
            start_conversation(stream, counted.clone());
        }
    });
    sender
}

/// A connection that fails concerns only its client.
fn start_conversation(stream: Arc<TcpStream>, answer: Answer) {
    _ = thread::Builder::new().name("http".into()).spawn(move || converse(&stream, &*answer));
}

/// So a connection is accepted with its first bytes, which are all of a probe's request, and has room for its answer.
fn configure(listener: &TcpListener) {
    let socket = listener.as_raw_fd();
    let options = [
        (libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, TIMEOUT.as_secs() as libc::c_int),
        (libc::SOL_SOCKET, libc::SO_SNDBUF, 4 * QUICK_BYTES as libc::c_int),
    ];
    // SAFETY: the socket is open, and each value has the size that is given.
    unsafe {
        for (level, name, value) in options {
            libc::setsockopt(socket, level, name, (&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        }
        libc::listen(socket, BACKLOG);
    }
}

fn make_room(open: &mut VecDeque<Weak<TcpStream>>) {
    open.retain(|stream| stream.strong_count() > 0);
    if open.len() >= MAX_CONNECTIONS
        && let Some(oldest) = open.pop_front().and_then(|stream| stream.upgrade())
    {
        let _ = oldest.shutdown(Shutdown::Both);
    }
}

fn converse(mut stream: &TcpStream, answer: &dyn Fn(Request) -> Response) -> io::Result<()> {
    let (mut buffer, mut filled, began) = (vec![0; MAX_REQUEST_BYTES], 0, Instant::now());
    stream.set_nonblocking(false)?;
    let response = loop {
        stream.set_read_timeout(Some(TIMEOUT.checked_sub(began.elapsed()).ok_or(io::ErrorKind::TimedOut)?))?;
        match stream.read(&mut buffer[filled..])? {
            0 => return Ok(()),
            count => filled += count,
        }
        match Request::parse(&buffer[..filled]) {
            Ok(None) => {}
            Ok(Some(request)) => break answer(request),
            Err(refusal) => break Response::text(400, refusal),
        }
    };
    stream.set_write_timeout(Some(TIMEOUT))?;
    stream.write_all(response.encode().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_connections_cannot_keep_a_probe_out() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || serve(listener, |_| None, |_| false, |_| Response::text(200, "ok")));

        let _idle: Vec<_> = (0..MAX_CONNECTIONS + 10)
            .map(|_| TcpStream::connect(address).unwrap())
            .inspect(|mut stream| stream.write_all(b"G").unwrap())
            .collect();
        let (mut probe, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        probe.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").unwrap();
        probe.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer:?}");
    }

    #[test]
    fn strangers_cannot_push_out_a_slow_request_that_is_trusted() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, gate) = (listener.local_addr().unwrap(), Arc::new(std::sync::Barrier::new(2)));
        let held = gate.clone();
        let answer = move |request: Request| {
            _ = (request.path == "/slow").then(|| [held.wait(), held.wait()]);
            Response::text(200, "ok")
        };
        thread::spawn(move || serve(listener, |_| None, |request| request.path == "/slow", answer));
        let send =
            |text: &str| TcpStream::connect(address).map(|mut it| (it.write_all(text.as_bytes()), it).1).unwrap();

        let slow = send("GET /slow HTTP/1.1\r\n\r\n");
        gate.wait();
        let idle: Vec<_> = (0..MAX_CONNECTIONS + 10).map(|_| send("G")).collect();
        // One is hung up on, once they are too many.
        let is_open = |mut it: &TcpStream| it.read(&mut [0]).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
        idle.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        while idle.iter().all(is_open) {
            thread::yield_now();
        }
        gate.wait();
        assert!(io::read_to_string(slow).unwrap().starts_with("HTTP/1.1 200"));
    }
}
