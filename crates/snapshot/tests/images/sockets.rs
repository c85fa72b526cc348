use std::fs::{self, Permissions};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::net::{AddressFamily, SocketType};
use upwell_snapshot::{Options, Tracking};

use crate::support::*;

fn chain(folder: &Path) -> Chain<'_> {
    Chain::begin(folder, Tracking::Faults, Options { carries_sockets: true, ..options() })
}

/// What it gives, and the error that ends that.
fn drain(mut from: impl Read) -> (Vec<u8>, Option<ErrorKind>) {
    let mut read = Vec::new();
    let error = from.read_to_end(&mut read).err().map(|error| error.kind());
    (read, error)
}

#[test]
fn listeners_are_bound_again_as_they_were_once_their_addresses_are_free() {
    alone(|folder| {
        let (mut chain, path) = (chain(folder), folder.join("socket"));
        let (tcp, udp) = (TcpListener::bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let (unix, addresses) =
            (UnixListener::bind(&path).unwrap(), [tcp.local_addr().unwrap(), udp.local_addr().unwrap()]);
        fs::set_permissions(&path, Permissions::from_mode(0o620)).unwrap();
        unix.set_nonblocking(true).unwrap();
        chain.take(|| {
            assert_eq!(unix.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
            let _clients = (TcpStream::connect(addresses[0]).unwrap(), UnixStream::connect(&path).unwrap());
            let _served = (tcp.accept().unwrap(), unix.accept().unwrap());
            udp.send_to(b"!", addresses[1]).unwrap();
            assert_eq!(udp.recv(&mut [0; 9]).unwrap(), 1);
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o620);
        });
        drop((tcp, udp));
        assert_eq!(
            in_fork(|| assert!(become_chain(folder, &[]).to_string().contains("socket again: Address already in use"))),
            0
        );
        drop(unix);
        chain.assert_resumes();
        fs::remove_file(&path).unwrap();
        chain.assert_resumes();
    });
}

#[test]
fn a_connection_gives_what_had_arrived_and_is_reset_unless_it_had_ended() {
    alone(|folder| {
        let (mut chain, listener) = (chain(folder), TcpListener::bind("127.0.0.1:0").unwrap());
        let [(open, _far), (ended, far)] = [(); 2].map(|()| {
            let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (mut far, _) = listener.accept().unwrap();
            far.write_all(b"answer").unwrap();
            near.peek(&mut [0]).unwrap();
            (near, far)
        });
        let ((local, mut other), (reader, mut writer)) = (UnixStream::pair().unwrap(), std::io::pipe().unwrap());
        other.write_all(b"local").and(writer.write_all(b"piped")).unwrap();
        drop((listener, far, other, writer));
        let check = |end_of_open| {
            assert_eq!(drain(&ended), (b"answer".into(), None));
            assert_eq!([drain(&local), drain(&reader)], [(b"local".into(), None), (b"piped".into(), None)]);
            open.set_nonblocking(true).and(open.set_nodelay(true)).unwrap();
            assert_eq!(drain(&open), (b"answer".into(), Some(end_of_open)));
        };
        chain.take(|| check(ErrorKind::ConnectionReset));
        check(ErrorKind::WouldBlock);
        chain.assert_resumes();
    });
}

#[test]
fn a_socket_that_is_yet_to_connect_does_and_a_client_of_datagrams_takes_another_port_if_it_must() {
    alone(|folder| {
        let (server, inbox) = (TcpListener::bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let leave_descriptors = vec![server.as_raw_fd(), inbox.as_raw_fd()];
        let options = Options { carries_sockets: true, leave_descriptors, ..options() };
        let (mut chain, address) = (Chain::begin(folder, Tracking::Faults, options), server.local_addr().unwrap());
        let unused = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        let client = UdpSocket::bind("127.0.0.1:0").unwrap();
        client.connect(inbox.local_addr().unwrap()).unwrap();
        chain.take(|| assert_eq!((rustix::net::connect(&unused, &address), client.send(b"!").unwrap()), (Ok(()), 1)));
        chain.assert_resumes();
        assert_eq!((server.accept().is_ok(), inbox.recv(&mut [0; 9]).unwrap()), (true, 1));
    });
}

#[test]
fn a_full_pair_of_sockets_comes_back_with_all_that_it_held() {
    alone(|folder| {
        let (mut chain, (one, mut other), sent) =
            (chain(folder), UnixStream::pair().unwrap(), nondeterminism(4, 1 << 20));
        one.set_nonblocking(true).and(other.set_nonblocking(true)).unwrap();
        let bytes = other.write(&sent).unwrap();
        chain.take(|| assert!(drain(&one) == (sent[..bytes].into(), Some(ErrorKind::WouldBlock))));
        chain.assert_resumes();
    });
}

#[test]
fn what_would_come_back_cut_off_or_ended_is_declined() {
    alone(|folder| {
        let mut chain = chain(folder);
        let mut declines = |why: &str| {
            // SAFETY: nothing is left out.
            let said = unsafe { chain.output_snapshotter.take(&chain.options, &[]) }.unwrap_err().to_string();
            assert!(said.contains(why), "{said}");
        };
        let pair = UnixDatagram::pair().unwrap();
        declines("cannot be joined again");
        drop(pair);

        // The child's own child outlives it, and writes to the pipe until that is closed.
        let mut child = Command::new("sh").args(["-c", "yes &"]).stdout(Stdio::piped()).spawn().unwrap();
        declines("a child process");
        let _output = child.stdout.take();
        child.wait().unwrap();
        declines("leads out of the process");
    });
}
