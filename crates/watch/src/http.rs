//! Just enough of an HTTP server: one `GET` to a connection, within limits that a stranger cannot stretch.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

/// Beyond this many, each new connection pushes out the oldest. Otherwise idle ones could keep out a liveness probe,
/// and so have the node killed.
const MAX_CONNECTIONS: usize = 64;
/// The thread of a connection that is pushed out lives on until it has its answer.
const MAX_THREADS: usize = 4 * MAX_CONNECTIONS;
const BACKLOG: libc::c_int = 4096;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 64;
const PATIENCE: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Tracebacks and labels come from users' programs, so the page may run nothing but its own files.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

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

/// `quick` answers what any stranger may ask, at once and with no thread, so that no flood pushes such a request out.
pub(crate) fn serve(
    listener: TcpListener,
    quick: impl Fn(&Request) -> Option<Response>,
    answer: impl Fn(Request) -> Response + Send + Sync + 'static,
) -> ! {
    await_requests_in_kernel(&listener);
    let (answer, mut open, mut buffer) = (Arc::new(answer), VecDeque::new(), vec![0; MAX_REQUEST_BYTES]);
    loop {
        match listener.accept() {
            Ok((stream, _)) if answer_at_once(&stream, &mut buffer, &quick).is_some() => {}
            Ok((stream, _)) if Arc::strong_count(&answer) <= MAX_THREADS => {
                let (answer, stream) = (answer.clone(), Arc::new(stream));
                make_room(&mut open);
                open.push_back(Arc::downgrade(&stream));
                // A connection that fails concerns only its client.
                let _ = thread::Builder::new().name("http".into()).spawn(move || converse(&stream, &*answer));
            }
            Ok(_) => {}
            Err(_) => thread::sleep(ACCEPT_PAUSE),
        }
    }
}

/// So a connection is accepted with its first bytes, which are all of a probe's request.
fn await_requests_in_kernel(listener: &TcpListener) {
    let (socket, seconds) = (listener.as_raw_fd(), PATIENCE.as_secs() as libc::c_int);
    let (value, size) = ((&raw const seconds).cast(), size_of_val(&seconds) as libc::socklen_t);
    // SAFETY: the socket is open, and the value has the size that is given.
    unsafe {
        libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, value, size);
        libc::listen(socket, BACKLOG);
    }
}

fn answer_at_once(
    mut stream: &TcpStream,
    buffer: &mut [u8],
    quick: impl Fn(&Request) -> Option<Response>,
) -> Option<()> {
    let count = stream.set_nonblocking(true).and_then(|()| stream.peek(buffer)).ok()?;
    let response = quick(&Request::parse(&buffer[..count]).ok()??)?;
    _ = stream.read(buffer).and_then(|_| stream.write_all(response.encode().as_bytes()));
    Some(())
}

fn make_room(open: &mut VecDeque<Weak<TcpStream>>) {
    open.retain(|stream| stream.strong_count() > 0);
    if open.len() >= MAX_CONNECTIONS
        && let Some(oldest) = open.pop_front().and_then(|stream| stream.upgrade())
    {
        let _ = oldest.shutdown(Shutdown::Both);
    }
}

fn converse(mut stream: &TcpStream, answer: &impl Fn(Request) -> Response) -> io::Result<()> {
    let (mut buffer, mut filled, began) = (vec![0; MAX_REQUEST_BYTES], 0, Instant::now());
    stream.set_nonblocking(false)?;
    let response = loop {
        stream.set_read_timeout(Some(PATIENCE.checked_sub(began.elapsed()).ok_or(io::ErrorKind::TimedOut)?))?;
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
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all(response.encode().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_connections_cannot_keep_a_probe_out() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || serve(listener, |_| None, |_| Response::text(200, "ok")));

        let _idle: Vec<_> = (0..MAX_CONNECTIONS + 10)
            .map(|_| TcpStream::connect(address).unwrap())
            .inspect(|mut stream| stream.write_all(b"G").unwrap())
            .collect();
        let (mut probe, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        probe.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").unwrap();
        probe.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer:?}");
    }
}
