//! What is served over HTTP. The page itself holds no data, and all that it asks for needs the cluster's token.

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use subtle::ConstantTimeEq;
use upwell_link::Key;
use upwell_protocol::watch::Query;

use crate::http::{self, QUICK_BYTES, Request, Response};
use crate::line::local_readings;
use crate::{Error, Line, Monitor, Sighting, explain, metrics, user_metrics};

/// Any number of pages share one round in this long. With no page open, no node is asked anything.
const FRESH: Duration = Duration::from_millis(900);
/// Any number of probes share one answer of the node's in this long.
const PROBE_FRESH: Duration = Duration::from_millis(50);

const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html", include_str!("../web/index.html")),
    ("/style.css", "text/css", include_str!("../web/style.css")),
    ("/main.js", "text/javascript", include_str!("../web/main.js")),
    ("/charts.js", "text/javascript", include_str!("../web/charts.js")),
    ("/jobs.js", "text/javascript", include_str!("../web/jobs.js")),
    ("/panels.js", "text/javascript", include_str!("../web/panels.js")),
    ("/uplot.js", "text/javascript", include_str!("../web/uplot/uPlot.iife.js")),
    ("/uplot.css", "text/css", include_str!("../web/uplot/uPlot.min.css")),
];

pub struct Site {
    endpoints: Vec<SocketAddr>,
    key: Key,
    /// The Unix socket of the node that is serving, if one is.
    socket: Option<String>,
    own: Mutex<Option<(Instant, Answer)>>,
    watch: Mutex<Watch>,
}

/// Whether the node that is serving is ready, and its metrics.
type Answer = Arc<Result<(bool, String), Error>>;

struct Watch {
    monitor: Monitor,
    latest: Option<(Instant, String)>,
}

fn json(body: Result<String, Error>) -> Response {
    match body {
        Ok(body) => Response { status: 200, content_type: "application/json", body },
        Err(error) => Response::text(503, error),
    }
}

impl Site {
    pub fn new(endpoints: Vec<SocketAddr>, key: Key, socket: Option<String>) -> Self {
        let watch = Watch { monitor: Monitor::new(Line::new(endpoints.clone(), &key)), latest: None };
        Site { endpoints, key, socket, own: Mutex::default(), watch: watch.into() }
    }

    pub fn serve(self, listener: TcpListener) -> ! {
        let site = Arc::new(self);
        let shared = Arc::clone(&site);
        let quick = |request: &Request| site.public(request.path, QUICK_BYTES);
        http::serve(listener, quick, |request| site.is_token(request.bearer), move |request| shared.answer(request))
    }

    /// What needs no token, if it is no longer than that.
    fn public(&self, path: &str, max_bytes: usize) -> Option<Response> {
        match FILES.iter().find(|(name, ..)| *name == path) {
            Some((_, content_type, body)) => {
                (body.len() <= max_bytes).then(|| Response { status: 200, content_type, body: body.to_string() })
            }
            None if matches!(path, "/healthz" | "/readyz" | "/metrics") => {
                self.probe(path).filter(|response| response.body.len() <= max_bytes)
            }
            None => None,
        }
    }

    fn is_token(&self, bearer: &[u8]) -> bool {
        bearer.ct_eq(self.key.token().as_bytes()).into()
    }

    fn answer(&self, Request { path, bearer }: Request) -> Response {
        match (path, path.strip_prefix("/api/explain/").map(str::parse)) {
            _ if let Some(response) = self.public(path, usize::MAX) => response,
            _ if !self.is_token(bearer) => {
                Response::text(401, "This needs the cluster's token. Open the link that `upwell dashboard` prints.")
            }
            ("/api/snapshot", _) => json(self.snapshot()),
            (_, Some(Ok(id))) => {
                let explanation = explain(&mut Line::new(self.endpoints.clone(), &self.key), id);
                json(explanation.map(|it| serde_json::json!(it).to_string()))
            }
            (_, Some(Err(error))) => Response::text(400, error),
            _ => Response::text(404, "There is no such page."),
        }
    }

    fn snapshot(&self) -> Result<String, Error> {
        let Watch { monitor, latest } = &mut *self.watch.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, text)) = latest.as_ref().filter(|(at, _)| at.elapsed() < FRESH) {
            return Ok(text.clone());
        }
        let text = serde_json::to_string(&monitor.refresh()?).expect("it has no maps, whose keys might not be text");
        Ok(latest.insert((Instant::now(), text)).1.clone())
    }

    /// These go through the node's own loop, so they fail if that is stuck. `None` if no node is serving.
    fn probe(&self, path: &str) -> Option<Response> {
        let socket = self.socket.as_ref()?;
        let mut own = self.own.lock().unwrap_or_else(PoisonError::into_inner);
        own.take_if(|(at, _)| at.elapsed() > PROBE_FRESH);
        let sighting = own
            .get_or_insert_with(|| {
                let sighting = Sighting::local(socket, &Query::default());
                (Instant::now(), Arc::new(sighting.map(|it| (it.seen.status.ready, metrics::render(&it.seen)))))
            })
            .1
            .clone();
        drop(own);
        Some(match (path, &*sighting) {
            (_, Err(error)) => Response::text(503, format_args!("The node does not answer: {error}")),
            ("/metrics", Ok((_, metrics))) => {
                let body = metrics.clone() + &user_metrics::render(local_readings(socket));
                Response { status: 200, content_type: "text/plain; version=0.0.4", body }
            }
            ("/readyz", Ok((false, _))) => Response::text(503, "It is joining, draining or not saving."),
            _ => Response::text(200, "ok"),
        })
    }
}
