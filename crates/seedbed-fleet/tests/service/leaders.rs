//! How links and clients treat coordinators that claim to lead. The test plays the coordinators.

use std::net::TcpListener;
use std::time::Duration;

use seedbed_fleet::client::{Client, ClientError, Follower, ReadUntil, SweepUpdate};
use seedbed_fleet::config::CoordinatorConfig;
use seedbed_fleet::ledger::{self, Position, Refusal, SweepId, SweepSpec};
use seedbed_fleet::protocol::sweeps::{ClientReply, ClientRequest, RequestEnvelope, Response};
use seedbed_fleet::wire::{
    Accepted, Connection, CoordinatorId, LeaderEvent, LeaderLink, LeaderStatus, Service, WireError,
};
use tokio::time::timeout;

use crate::fixture::{BUILD, Cluster, plan, story};

const POLL: Duration = Duration::from_millis(20);

type TestLink = LeaderLink<String, String>;

/// Takes the link's call at coordinator `id`, and claims to lead in `term`.
async fn lead(cluster: &Cluster, id: CoordinatorId, term: u64) -> Connection {
    let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(id)).unwrap();
    let mut connection = endpoint.listen(config.listen).unwrap().accept().await.connection;
    connection.send(&LeaderStatus::Leading { term }).await.unwrap();
    connection
}

#[test]
fn a_link_leaves_a_paused_leader_for_a_later_one_and_never_for_an_earlier() {
    story(async {
        let cluster = Cluster::configure(3);
        let mut link = TestLink::new(&cluster.submitter(), Service::Sweeps);
        let mut paused = lead(&cluster, 1, 5).await;
        assert!(matches!(link.next().await, LeaderEvent::Connected(1)));
        let mut successor = lead(&cluster, 2, 6).await;
        assert!(matches!(link.next().await, LeaderEvent::Connected(2)));

        let _it_may_have_been_hung_up_on = paused.send(&"stale").await;
        let mut deposed = lead(&cluster, 3, 4).await;
        let fresh_news = async {
            assert!(matches!(deposed.recv::<String>().await, Err(WireError::Closed | WireError::Io(_))));
            successor.send(&"fresh").await.unwrap();
        };
        let (event, ()) = tokio::join!(link.next(), fresh_news);
        assert!(matches!(&event, LeaderEvent::Message(text) if text == "fresh"), "{event:?}");
    });
}

#[test]
fn a_link_finds_a_cluster_that_was_restored_to_an_earlier_term() {
    story(async {
        let cluster = Cluster::configure(1);
        let mut link = TestLink::new(&cluster.submitter(), Service::Sweeps);
        let before = lead(&cluster, 1, 9).await;
        assert!(matches!(link.next().await, LeaderEvent::Connected(1)));
        drop(before);
        assert!(matches!(link.next().await, LeaderEvent::Lost));
        let _restored = lead(&cluster, 1, 2).await;
        assert!(matches!(link.next().await, LeaderEvent::Connected(1)));
    });
}

#[test]
fn a_doubled_verdict_is_an_error_and_is_not_skipped() {
    story(async {
        let sound = Cluster::start(1);
        let id = sound.submit(2).await;
        sound.worker("a").await.pass(2).await;
        let SweepUpdate { sweep, load, mut verdicts, .. } = sound.read(id, ReadUntil::Ended).await;
        verdicts[1].run = verdicts[0].run;

        let corrupt = Cluster::configure(1);
        let answer = async {
            let mut connection = lead(&corrupt, 1, 1).await;
            connection.recv::<RequestEnvelope>().await.unwrap();
            let response: Response = Ok((
                ClientReply::Verdicts { sweep, verdicts, load, failing: Vec::new() },
                Position::default(),
            ));
            connection.send(&response).await.unwrap();
            connection
        };
        let (mut client, mut follower) = (corrupt.client(), Follower::new(id, ReadUntil::Ended));
        let (update, _connection) = tokio::join!(follower.next(&mut client), answer);
        assert!(matches!(update, Err(ClientError::ExtraVerdict(_))), "{update:?}");
    });
}

#[test]
fn a_worker_and_a_client_that_cannot_reach_the_leader_work_through_a_follower() {
    story(async {
        let cluster = Cluster::start(3);
        let leader = cluster.leader().await;
        // It accepts connections and never answers, as when packets are dropped.
        let void = TcpListener::bind("127.0.0.1:0").unwrap();
        for file in [cluster.files.worker(), cluster.files.client()] {
            let text = std::fs::read_to_string(&file).unwrap();
            let address = CoordinatorConfig::load(&cluster.files.coordinator(leader)).unwrap().0.listen;
            let cut_off = text.replace(&address.to_string(), &void.local_addr().unwrap().to_string());
            assert_ne!(cut_off, text);
            std::fs::write(file, cut_off).unwrap();
        }

        let sweep = cluster.submit(3).await;
        cluster.worker("a").await.pass(3).await;

        assert_eq!(cluster.read(sweep, ReadUntil::Ended).await.verdicts.len(), 3);
        seedbed_fleet::ledger::back_up(&cluster.submitter(), &cluster.files.0.join("backup")).await.unwrap();
    });
}

#[test]
fn a_worker_learns_of_a_new_address_that_only_the_coordinators_files_have() {
    story(async {
        let cluster = Cluster::start(3);
        let leader = cluster.leader().await;
        let endpoint = cluster.worker_endpoint();
        let mut link = TestLink::new(&endpoint, Service::Work);
        while !link.obstacles().contains("following") {
            let _event = timeout(POLL, link.next()).await;
        }

        // This is another way to write the same address.
        let old = endpoint.address_of(leader).unwrap();
        let new = old.replace(':', ":0");
        for file in (1..=3).map(|id| cluster.files.coordinator(id)) {
            std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace(&old, &new)).unwrap();
        }

        while endpoint.address_of(leader).unwrap() != new {
            let _event = timeout(POLL, link.next()).await;
        }
        endpoint.connect(leader, Service::Work).await.unwrap();
    });
}

#[test]
fn a_worker_follows_a_move_that_it_hears_of_across_an_election_and_keeps_an_address_that_still_works() {
    story(async {
        let cluster = Cluster::configure(3);
        let endpoint = cluster.worker_endpoint();
        let mut link = TestLink::new(&endpoint, Service::Work);
        let listen = |id| {
            let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(id)).unwrap();
            endpoint.listen(config.listen).unwrap()
        };
        let (mut first, mut addresses) = (listen(1), endpoint.addresses());
        let mut leading = first.accept().await.connection;
        leading.send(&LeaderStatus::Addresses(addresses.clone())).await.unwrap();
        leading.send(&LeaderStatus::Leading { term: 1 }).await.unwrap();
        assert!(matches!(link.next().await, LeaderEvent::Connected(1)));
        drop(leading);

        let void = TcpListener::bind("127.0.0.1:0").unwrap();
        addresses[2] = void.local_addr().unwrap().to_string();
        let mut following = first.accept().await.connection;
        following
            .send(&LeaderStatus::Following { leader: 2, addresses: addresses.clone(), has_slow_disks: false })
            .await
            .unwrap();
        while endpoint.addresses() != addresses {
            let _event = timeout(POLL, link.next()).await;
        }

        drop(link);
        let mut third = listen(3);
        tokio::spawn(async move {
            loop {
                third.accept().await;
            }
        });
        endpoint.connect(3, Service::Builds).await.unwrap();
    });
}

#[test]
fn a_coordinator_that_does_not_lead_hangs_up_on_a_forwarded_caller() {
    story(async {
        let cluster = Cluster::start(3);
        let leader = cluster.leader().await;
        let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(leader)).unwrap();
        let worker = cluster.worker_endpoint();
        let caller =
            seedbed_fleet::wire::Caller { role: worker.role(), key: worker.key(), address: config.listen };

        let mut connection = endpoint.connect(leader % 3 + 1, Service::Forwarded).await.unwrap();
        connection.send(&caller).await.unwrap();

        assert!(connection.recv::<LeaderStatus>().await.is_err());
    });
}

#[test]
fn a_client_leaves_a_follower_for_the_leader_only_after_a_whole_reply() {
    story(async {
        let cluster = Cluster::configure(3);
        let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(2)).unwrap();
        let mut follower = endpoint.listen(config.listen).unwrap();
        let mut link = TestLink::new(&cluster.submitter(), Service::Sweeps);
        let forward = async {
            let mut direct = follower.accept().await.connection;
            direct
                .send(&LeaderStatus::Following { leader: 1, addresses: Vec::new(), has_slow_disks: false })
                .await
                .unwrap();
            let mut forwarded = follower.accept().await.connection;
            forwarded.send(&LeaderStatus::Leading { term: 1 }).await.unwrap();
            (direct, forwarded)
        };
        let (event, (_direct, forwarded)) = tokio::join!(link.next(), forward);
        assert!(matches!(event, LeaderEvent::Connected(2)));
        let (reply, mut outbox) = tokio::sync::mpsc::unbounded_channel();
        let Connection { mut sender, receiver: _receiver } = forwarded;
        tokio::spawn(async move { sender.forward(&mut outbox).await });

        let offer = async {
            assert!(lead(&cluster, 1, 1).await.recv::<String>().await.is_err());
            reply.send("a reply").unwrap();
        };
        let (event, ()) = tokio::join!(link.next(), offer);

        assert!(matches!(event, LeaderEvent::Message(_)), "{event:?}");
        let _leader = lead(&cluster, 1, 1).await;
        assert!(matches!(link.next().await, LeaderEvent::Connected(1)));
    });
}

#[test]
fn a_worker_stays_with_a_follower_once_its_direct_link_has_stalled_twice() {
    story(async {
        let cluster = Cluster::configure(3);
        let [mut leader, mut follower] = [1, 2].map(|id| {
            let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(id)).unwrap();
            endpoint.listen(config.listen).unwrap()
        });
        let mut link = TestLink::new(&cluster.worker_endpoint(), Service::Work);
        let mut tasks = tokio::task::JoinSet::new();
        // Each direct session falls silent at once, as it does behind a large packet that is always lost.
        tasks.spawn(async move {
            let mut stalled = Vec::new();
            loop {
                let mut connection = leader.accept().await.connection;
                let _it_may_have_been_hung_up_on = connection.send(&LeaderStatus::Leading { term: 1 }).await;
                stalled.push(connection);
            }
        });
        // A forwarded one takes longer to deliver a message than a move back would leave it.
        tasks.spawn(async move {
            loop {
                let Accepted { mut connection, service, .. } = follower.accept().await;
                tokio::spawn(async move {
                    let following =
                        LeaderStatus::Following { leader: 1, addresses: vec![], has_slow_disks: false };
                    let is_forwarded = service == Service::Forward;
                    connection
                        .send(&if is_forwarded { LeaderStatus::Leading { term: 1 } } else { following })
                        .await?;
                    for _ in 0..30 {
                        tokio::time::sleep(5 * POLL).await;
                        connection.sender.beat().await?;
                    }
                    if is_forwarded { connection.send(&"a large message").await } else { Ok(()) }
                });
            }
        });

        while !matches!(link.next().await, LeaderEvent::Message(_)) {}
    });
}

#[test]
fn a_build_that_is_deleted_during_its_upload_is_sent_again() {
    story(async {
        let cluster = Cluster::configure(1);
        let serve = async {
            let (mut connection, mut uploads) = (lead(&cluster, 1, 1).await, 0);
            loop {
                let done = Ok((ClientReply::Done, Position::default()));
                let response: Response = match connection.recv::<RequestEnvelope>().await.unwrap().request {
                    ClientRequest::Submit { spec, .. } if uploads < 2 => {
                        Err(Refusal::NoSuchFile(spec.build_file).into())
                    }
                    ClientRequest::Missing(files) => {
                        Ok((ClientReply::Missing(files.into_iter().collect()), Position::default()))
                    }
                    ClientRequest::PutFiles(_) => done.inspect(|_| uploads += 1),
                    _ => done,
                };
                connection.send(&response).await.unwrap();
            }
        };
        let mut client = cluster.client();
        tokio::select! {
            submitted = client.submit(SweepId(1), SweepSpec::default(), plan(1), BUILD) => submitted.unwrap(),
            () = serve => unreachable!(),
        }
    });
}

/// Gives every caller of coordinator 1 this status, and hangs up on a backup.
async fn say_for_ever(cluster: &Cluster, status: LeaderStatus) {
    let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(1)).unwrap();
    let mut listener = endpoint.listen(config.listen).unwrap();
    loop {
        let (Accepted { mut connection, service, .. }, status) = (listener.accept().await, status.clone());
        if service == Service::Backup {
            continue;
        }
        tokio::spawn(async move {
            while connection.send(&status).await.is_ok() {
                tokio::time::sleep(POLL).await;
            }
        });
    }
}

#[test]
fn a_backup_outwaits_an_election_only_if_slow_disks_explain_it() {
    story(async {
        let [slow, stalled] = [1; 2].map(Cluster::configure);
        let directory = tempfile::tempdir().unwrap();
        let back_up = async |cluster: &Cluster| {
            ledger::back_up(&cluster.submitter(), &directory.path().join("backup")).await
        };

        // The patient one asks first, so it would also be the first to give up.
        tokio::select! {
            biased;
            answer = back_up(&slow) => panic!("it gave up: {answer:?}"),
            answer = async { tokio::time::sleep(Duration::from_secs(1)).await; back_up(&stalled).await } => {
                assert!(answer.unwrap_err().to_string().contains(": stalled"));
            }
            () = say_for_ever(&slow, LeaderStatus::ElectingSlowly) => {}
            () = say_for_ever(&stalled, LeaderStatus::Waiting("stalled".into())) => {}
        }
    });
}

#[test]
fn a_client_outwaits_an_election_only_if_slow_disks_explain_it() {
    story(async {
        let [slow, unaware, stalled] = [1; 3].map(Cluster::configure);
        let [mut patient, mut misled, mut other] =
            [&slow, &unaware, &stalled].map(|it| Client::new(&it.submitter()));
        let follows_the_dead =
            LeaderStatus::Following { leader: 1, addresses: Vec::new(), has_slow_disks: true };

        // The patient ones ask first, so they would also be the first to give up.
        tokio::select! {
            biased;
            answer = patient.sweeps() => panic!("it gave up: {answer:?}"),
            answer = misled.sweeps() => panic!("it gave up on a follower: {answer:?}"),
            answer = async { tokio::time::sleep(POLL).await; other.sweeps().await } => {
                assert!(matches!(answer, Err(ClientError::Unreachable(_))), "{answer:?}");
            }
            _ = say_for_ever(&slow, LeaderStatus::ElectingSlowly) => {}
            _ = say_for_ever(&unaware, follows_the_dead) => {}
            _ = say_for_ever(&stalled, LeaderStatus::Waiting("stalled".into())) => {}
        }
    });
}
