//! All that someone without the key can reach.

use std::sync::LazyLock;

use upwell_link::{Key, rustls::Connection, tls::Tls};
use upwell_watch::http::Request;

/// The key is new in each process, so no input can have it.
pub fn tls() -> &'static Tls {
    static TLS: LazyLock<Tls> = LazyLock::new(|| Tls::new(&Key::generate()));
    &TLS
}

/// The first byte says which side is attacked. The input counts as accepted if it is all read without an error.
pub(crate) fn check_handshake(input: &[u8]) -> bool {
    let [side, records @ ..] = input else { return false };
    let mut records = records;
    let mut victim: Connection = if side % 2 == 0 { tls().accept().into() } else { tls().connect().into() };
    while victim.read_tls(&mut records).is_ok_and(|count| count > 0) {
        match victim.process_new_packets() {
            Ok(state) => assert_eq!(state.plaintext_bytes_to_read(), 0, "a stranger was heard"),
            Err(error) => {
                _ = upwell_link::Error::from(error).to_string();
                return false;
            }
        }
        assert!(victim.is_handshaking(), "a stranger was let in");
    }
    records.is_empty()
}

pub(crate) fn check_http(input: &[u8]) -> bool {
    let Ok(Some(Request { path, .. })) = Request::parse(input) else { return false };
    _ = path.strip_prefix("/api/explain/").map(str::parse::<upwell_protocol::ObjectId>);
    true
}
