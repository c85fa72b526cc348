use upwell_client::{Inputs, Order, Outgoing, Plain, Session, Worker};
use upwell_protocol::session::{Op, Reply, Run};
use upwell_protocol::wire::NodeFrame;
use upwell_protocol::{Demand, Durability, Kind, Resources, Spec};

use crate::fake::*;

fn start() -> (Node, Session, Wire) {
    let node = Node::alone(Place::SameMachine, Durability::Disk);
    let socket = node.socket.clone();
    let (session, wire) = node.attach(|| Worker::connect(&socket, Default::default()).unwrap());
    (node, session, wire)
}

fn task(position: u64) -> Run {
    let demand = Demand { resources: Resources::cpus(1), ..Demand::default() };
    let spec = Spec {
        id: object(position).task,
        driver: CALLER,
        kind: Kind::Task(demand),
        label: "task".into(),
        args: Default::default(),
        needs: Vec::new(),
        refs: Vec::new(),
        returns: 1,
        deterministic: true,
        runs_ahead: false,
        extra_options: None,
    };
    Run {
        spec: spec.into(),
        values: Vec::new(),
        replaying: false,
        finished: false,
        derivable: false,
        gpus: Vec::new(),
        deferrable: false,
    }
}

/// Carries out one order.
fn serve<T>(session: &Session, body: impl FnOnce(Order) -> T) -> T {
    let returned = body(Worker(session).next_order(&Plain).unwrap());
    Worker(session).finish(&Plain, &[Ok(Outgoing::plain(b"done"))], None, None).unwrap();
    returned
}

#[test]
fn a_deterministic_step_waits_for_its_first_save_only_and_its_refs_cost_nothing() {
    let (_node, session, mut wire) = start();
    wire.reply(Reply::Run(task(1)));
    let client = || serve(&session, |_| (0..2).for_each(|_| drop(call(&session, b"").unwrap())));
    together(client, || {
        assert_eq!(wire.save_next().within, Some(object(1).task));
        assert!(!wire.request_or_flush().confirm);
        assert!(matches!(wire.request_or_flush().op, Op::Finish(_)));
    });
}

#[test]
fn a_replaying_step_takes_its_old_ids_until_its_history_ends() {
    let (_node, session, mut wire) = start();
    wire.reply(Reply::Run(Run { replaying: true, ..task(1) }));
    let client = || serve(&session, |_| [b"a", b"a", b"b"].map(|args| call(&session, args).unwrap().id()));
    let (ids, digests) = together(client, || {
        let old = [(7, true), (8, false)].map(|(position, replaying)| {
            let request = wire.request();
            assert!(!request.confirm);
            wire.reply(Reply::Identity { number: request.number, id: object(position).task, replaying });
            request
        });
        let requests = old.into_iter().chain([wire.save_next()]);
        let digest = |op| if let Op::Submit { digest, .. } = op { digest } else { panic!("expected a submission") };
        requests.map(|request| digest(request.op)).collect::<Vec<_>>()
    });
    assert_eq!(ids[..2], [object(7), object(8)]);
    assert_eq!(ids[2].task.caller, CALLER);
    assert!(digests[0] == digests[1] && digests[1] != digests[2]);
}

#[test]
fn large_arguments_travel_as_a_put_and_come_back_as_arguments() {
    let (node, session, mut wire) = start();
    let args = vec![3; 100_000];
    wire.reply(Reply::Run(Run { derivable: true, ..task(1) }));
    let take_blob = || {
        assert!(matches!(wire.request_or_flush().op, Op::Begin));
        node.take_blob(&mut wire, 0)
    };
    let (_, bytes) = together(|| serve(&session, |_| call(&session, &args)), take_blob);
    let Op::Put { id, value, .. } = wire.request().op else { panic!("expected a put") };
    let Op::Submit { spec, .. } = wire.request().op else { panic!("expected a submission") };
    assert_eq!(spec.needs, [id.result(0)]);

    let lent = value.blob().unwrap().id;
    wire.send(NodeFrame::Lent { blob: lent, offset: 0, size_bytes: bytes.len() as u64 });
    wire.reply(Reply::Run(Run { spec, values: vec![blob(lent, &bytes)], ..task(2) }));
    serve(&session, |order| {
        let Order::Run(mut run, values) = order else { panic!("expected a run") };
        let inputs = Inputs::sort(std::sync::Arc::make_mut(&mut run.spec), values).unwrap();
        assert!(inputs.values.is_empty() && session.open(inputs.args).unwrap().unwrap().stream == args);
    });
}
