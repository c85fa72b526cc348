//! How the value of an environment variable goes into the log. Any may be a secret, so only a plain setting is readable.

use upwell_client::Site;
use upwell_interpose::Global;
use upwell_link::sealing;
use upwell_protocol::{Map, codec};

/// A readable entry ends in a zero instead, and that of a variable which is not set is empty.
const SEALED: u8 = 1;
/// A replay is to read the present value.
pub const LEFT_OUT: u8 = 2;
const CREDENTIALS: [&str; 12] = [
    "TOKEN",
    "SECRET",
    "PASSWORD",
    "PASSWD",
    "PASSPHRASE",
    "CREDENTIALS",
    "APIKEY",
    "API_KEY",
    "ACCESS_KEY",
    "ACCESS_KEY_ID",
    "SECRET_KEY",
    "PRIVATE_KEY",
];
const SUSPECT_WORDS: [&str; 11] =
    ["KEY", "SECRET", "TOKEN", "PASSWORD", "PASS", "PWD", "PW", "PIN", "AUTH", "SALT", "COOKIE"];
const MAX_LETTERS: usize = 16;
const MAX_DIGITS: usize = 10;

/// A check of the value, the label of its seal, and the sealed bytes. The check tells whether a value has changed after
/// the key is lost. It is too short to confirm a guess.
type Sealed = (u16, Vec<u8>, Vec<u8>);

/// By value, since sealing takes a request to the node.
static SEALED_ENTRIES: Global<Map<Vec<u8>, Vec<u8>>> = Global::new(Default::default);

pub enum Past {
    Same,
    /// `None` if it was not set.
    Other(Option<Vec<u8>>),
    /// It was another value, whose key no node has any more.
    Lost,
}

pub fn is_credential(name: &[u8]) -> bool {
    let ends_in =
        |end: &&str| name.len() >= end.len() && name[name.len() - end.len()..].eq_ignore_ascii_case(end.as_bytes());
    CREDENTIALS.iter().any(ends_in)
}

/// Whether it is made of words and numbers, as a flag, a path or an address is, under a name that suggests no secret.
fn is_setting(name: &[u8], value: &[u8]) -> bool {
    let is_suspect = |word: &[u8]| SUSPECT_WORDS.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()));
    !name.split(|byte| *byte == b'_').any(is_suspect) && value.split(|byte| b"/.,:-_ ".contains(byte)).all(is_word)
}

fn is_word(word: &[u8]) -> bool {
    let letters = word.iter().filter(|it| it.is_ascii_alphabetic()).count();
    let digits = word.iter().filter(|it| it.is_ascii_digit()).count();
    let runs = word
        .chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit() && a.is_ascii_lowercase() <= b.is_ascii_lowercase());
    letters + digits == word.len() && letters <= MAX_LETTERS && digits <= MAX_DIGITS && runs.count() <= 2
}

fn check_of(value: &[u8]) -> u16 {
    Site::of(&value).0 as u16
}

fn node() -> Option<String> {
    std::env::var("UPWELL_SOCKET").ok()
}

pub fn encode(name: &[u8], value: Option<&[u8]>) -> Vec<u8> {
    let Some(value) = value else { return Vec::new() };
    if value.is_empty() || (is_setting(name, value) && !is_credential(name)) {
        return [value, b"\0"].concat();
    }
    if let Some(entry) = SEALED_ENTRIES.try_lock().and_then(|known| known.get(value).cloned()) {
        return entry;
    }
    let mut contents = value.to_vec();
    let label = node().and_then(|node| sealing::seal(&node, &mut contents).ok());
    let (label, contents) = label.zip(Some(contents)).unwrap_or_default();
    let entry = [codec::encode(&(check_of(value), label, contents)), vec![SEALED]].concat();
    // A forked child may have inherited the lock held.
    SEALED_ENTRIES.try_lock().map(|mut known| known.insert(value.into(), entry.clone()));
    entry
}

pub fn compare(entry: &[u8], present: Option<&[u8]>) -> Past {
    let value = match entry.split_last() {
        None => None,
        Some((&LEFT_OUT, _)) => return Past::Same,
        Some((&SEALED, encoded)) => {
            let (check, label, sealed): Sealed = codec::decode(encoded).unwrap_or_default();
            let mut value = vec![0; sealed.len()];
            if node().and_then(|node| sealing::unseal(&node, &label, &sealed, &mut value).ok()) != Some(true) {
                return if present.map(check_of) == Some(check) { Past::Same } else { Past::Lost };
            }
            Some(value)
        }
        Some((_, value)) => Some(value.to_vec()),
    };
    if value.as_deref() == present { Past::Same } else { Past::Other(value) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_gets_the_setting_that_was_logged() {
        let entry = encode(b"DATA", Some(b"/data/run-12"));
        assert!(matches!(compare(&entry, Some(b"/data/run-12")), Past::Same));
        assert!(matches!(compare(&entry, None), Past::Other(Some(value)) if value == b"/data/run-12"));
    }

    #[test]
    fn an_empty_variable_differs_from_one_that_is_not_set() {
        assert!(matches!(compare(&encode(b"DATA", None), Some(b"")), Past::Other(None)));
        assert!(matches!(compare(&encode(b"DATA", Some(b"")), None), Past::Other(Some(value)) if value.is_empty()));
    }

    #[test]
    fn what_may_be_a_secret_is_not_readable_and_without_a_key_a_change_is_still_noticed() {
        for (name, value) in [("DB_PASS", "hunter"), ("hf_token", "plain"), ("URL", "user:a1b2c3@host")] {
            let entry = encode(name.as_bytes(), Some(value.as_bytes()));
            assert_eq!(memchr::memmem::find(&entry, value.as_bytes()), None, "{name}");
            assert!(matches!(compare(&entry, Some(value.as_bytes())), Past::Same));
            assert!(matches!(compare(&entry, Some(b"another")), Past::Lost));
        }
    }
}
