//! Just enough of an HTTP server: one `GET` to a connection, within limits that a stranger cannot stretch.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

const MAX_CONNECTIONS: usize = 64;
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
}

pub(crate) fn serve(listener: TcpListener, answer: impl Fn(Request) -> Response + Send + Sync + 'static) -> ! {
    let answer = Arc::new(answer);
    loop {
        match listener.accept() {
            Ok((stream, _)) if Arc::strong_count(&answer) <= MAX_CONNECTIONS => {
                let answer = answer.clone();
                // A connection that fails concerns only its client.
                let _ = thread::Builder::new().name("http".into()).spawn(move || converse(stream, &*answer));
            }
            Ok(_) => {}
            Err(_) => thread::sleep(ACCEPT_PAUSE),
        }
    }
}

fn converse(mut stream: TcpStream, answer: &impl Fn(Request) -> Response) -> io::Result<()> {
    let (mut buffer, mut filled, began) = (vec![0; MAX_REQUEST_BYTES], 0, Instant::now());
    let Response { status, content_type, body } = loop {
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
    let head = format!(
        "HTTP/1.1 {status} \r\nContent-Type: {content_type}; charset=utf-8\r\nContent-Length: {}\r\n\
         Content-Security-Policy: {POLICY}\r\nX-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n\
         Connection: close\r\n\r\n",
        body.len()
    );
    stream.write_all((head + &body).as_bytes())
}
