use std::os::unix::fs::PermissionsExt;

use seedbed_fleet::client::{Client, ClientError};
use seedbed_fleet::config::{
    self, ClientConfig, CoordinatorConfig, Holder, Layout, Membership, WorkerConfig,
};
use seedbed_fleet::ledger::LedgerPhase;
use seedbed_fleet::protocol::sweeps::CoordinatorStatus;
use seedbed_fleet::wire::{Endpoint, FRAME_BYTES_MAX, Service, WireError};

use crate::fixture::{Cluster, story};

fn worker_membership(cluster: &Cluster) -> Membership {
    WorkerConfig::load(&cluster.files.worker()).unwrap().0.cluster
}

/// The services for which `caller` gets as far as the code behind coordinator 1's listener.
async fn admitted(cluster: &Cluster, caller: &Endpoint) -> Vec<Service> {
    let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(1)).unwrap();
    let mut listener = endpoint.listen(config.listen).unwrap();
    let greet = async {
        loop {
            listener.accept().await.connection.send(&"welcome").await.unwrap();
        }
    };
    let call = async {
        let mut admitted = Vec::new();
        for service in Service::ALL {
            let greeting = async { caller.connect(1, service).await?.recv::<String>().await };
            admitted.extend(greeting.await.is_ok().then_some(service));
        }
        admitted
    };
    tokio::select! {
        admitted = call => admitted,
        () = greet => unreachable!(),
    }
}

#[test]
fn each_role_gets_its_own_services_and_no_others() {
    story(async {
        let cluster = Cluster::configure(3);
        let (_, peer) = CoordinatorConfig::load(&cluster.files.coordinator(2)).unwrap();
        assert_eq!(
            admitted(&cluster, &peer).await,
            [Service::Peer, Service::Status, Service::Forwarded, Service::Backup]
        );
        assert_eq!(
            admitted(&cluster, &cluster.worker_endpoint()).await,
            [Service::Work, Service::Builds, Service::Forward]
        );
        assert_eq!(
            admitted(&cluster, &cluster.submitter()).await,
            [Service::Sweeps, Service::Status, Service::Forward, Service::Backup]
        );
    });
}

#[test]
fn another_clusters_certificate_gets_nothing() {
    story(async {
        let (ours, theirs) = (Cluster::configure(1), Cluster::configure(1));
        // It trusts our authority, so only the listener's own check can keep it out.
        let mut stranger = worker_membership(&ours);
        let their_tls = worker_membership(&theirs).tls;
        (stranger.tls.certificate, stranger.tls.key) = (their_tls.certificate, their_tls.key);
        assert_eq!(admitted(&ours, &Endpoint::new(&stranger).unwrap()).await, []);
    });
}

#[test]
fn a_worker_cannot_pose_as_a_coordinator() {
    story(async {
        let cluster = Cluster::configure(1);
        let client = cluster.submitter();
        let mut listener =
            cluster.worker_endpoint().listen(client.address_of(1).unwrap().parse().unwrap()).unwrap();
        tokio::select! {
            _ = listener.accept() => panic!("the client completed a handshake"),
            refused = client.connect(1, Service::Sweeps) => {
                assert!(refused.err().unwrap().to_string().contains("not valid for name"));
            }
        }
    });
}

#[test]
fn an_oversized_message_is_refused_and_the_next_one_arrives() {
    story(async {
        let cluster = Cluster::configure(1);
        let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(1)).unwrap();
        let (mut listener, client) = (endpoint.listen(config.listen).unwrap(), cluster.submitter());
        let (mut accepted, connection) = tokio::join!(listener.accept(), client.connect(1, Service::Sweeps));
        let mut connection = connection.unwrap();

        assert!(matches!(connection.send(&"x".repeat(FRAME_BYTES_MAX)).await, Err(WireError::TooLarge(_))));
        connection.sender.beat().await.unwrap();
        connection.send(&"small").await.unwrap();
        assert_eq!(accepted.connection.recv::<String>().await.unwrap(), "small");
    });
}

#[test]
fn a_new_cluster_is_private_and_is_never_overwritten() {
    let cluster = Cluster::configure(3);
    for file in [cluster.files.coordinator(3), cluster.files.worker(), cluster.files.client()] {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(CoordinatorConfig::load(&cluster.files.coordinator(1)).unwrap().0.listen.ip().is_loopback());
    assert!(WorkerConfig::load(&cluster.files.worker()).unwrap().0.listen.ip().is_loopback());

    let again = config::init(&cluster.files.0, &Layout { coordinators: vec!["127.0.0.1:1".into()] });
    assert!(again.unwrap_err().to_string().contains("already holds a cluster"));
}

#[test]
fn a_file_reads_the_same_after_a_windows_editor_and_errors_never_quote_it() {
    let cluster = Cluster::configure(1);
    let (path, text) = (cluster.files.client(), std::fs::read_to_string(cluster.files.client()).unwrap());
    std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert!(ClientConfig::load(&path).is_ok());

    std::fs::write(&path, text.replace("key = \"\"\"", "key = ")).unwrap();
    let error = ClientConfig::load(&path).err().unwrap().to_string();
    assert!(error.contains("line ") && !error.contains("PRIVATE"), "{error}");
    let error = ClientConfig::load(&cluster.files.worker()).err().unwrap().to_string();
    assert!(error.contains("should be the client.toml"), "{error}");
}

#[test]
fn a_worker_or_client_and_a_coordinator_that_count_differently_refuse_each_other() {
    story(async {
        let cluster = Cluster::start(3);
        let mut short = worker_membership(&cluster);
        short.coordinators.truncate(1);
        cluster.client().sweeps().await.unwrap();
        let refused =
            Endpoint::new(&short).unwrap().connect(1, Service::Work).await.err().unwrap().to_string();
        assert!(refused.contains("with 3 coordinators") && refused.contains("list every"), "{refused}");
    });
}

#[test]
fn a_file_with_a_line_removed_or_another_id_is_refused_at_once() {
    let cluster = Cluster::configure(5);
    let path = cluster.files.coordinator(4);
    let (config, _) = CoordinatorConfig::load(&path).unwrap();
    let refusal_after = |edit: &dyn Fn(&mut Membership)| {
        let mut edited = config.clone();
        edit(&mut edited.cluster);
        std::fs::write(&path, toml::to_string(&edited).unwrap()).unwrap();
        CoordinatorConfig::load(&path).err().unwrap().to_string()
    };
    for length in 0..5 {
        assert!(refusal_after(&|cluster| cluster.coordinators.truncate(length)).contains("keep its line"));
    }
    assert!(refusal_after(&|cluster| cluster.id = "another".into()).contains("`cluster.id` is not"));
}

#[test]
fn an_issued_key_works_at_once_and_a_revoked_one_loses_its_session_without_a_restart() {
    story(async {
        let cluster = Cluster::start(3);
        let [ci, spare] = ["ci.toml", "spare.toml"].map(|name| cluster.files.0.join(name));
        let key = config::issue(&cluster.files, Holder::Submitter, &ci).unwrap();
        config::issue(&cluster.files, Holder::Worker, &spare).unwrap();
        let mut leaked = Client::new(&ClientConfig::load(&ci).unwrap());
        leaked.never_give_up(drop);
        leaked.sweeps().await.unwrap();

        config::revoke(&cluster.files, &key.to_string()).unwrap();
        config::revoke(&cluster.files, cluster.files.worker().to_str().unwrap()).unwrap();

        let refusal = loop {
            if let Err(ClientError::Refused(refusal)) = leaked.sweeps().await {
                break refusal;
            }
        };
        assert!(refusal.contains(&format!("the key {key} has been revoked")), "{refusal}");
        let old_worker = cluster.worker_endpoint().connect(1, Service::Builds).await;
        assert!(matches!(old_worker, Err(WireError::Revoked(_))));
        WorkerConfig::load(&spare).unwrap().1.connect(1, Service::Work).await.unwrap();
        cluster.client().sweeps().await.unwrap();
    });
}

#[test]
fn only_a_key_of_this_cluster_can_be_revoked() {
    let (ours, theirs) = (Cluster::configure(3), Cluster::configure(1));
    let refusal = |which: &str| config::revoke(&ours.files, which).unwrap_err().to_string();
    assert!(refusal("0123456789abcdef").contains("lists no key"));
    assert!(refusal(theirs.files.worker().to_str().unwrap()).contains("another cluster"));
    assert!(
        config::issue(&ours.files, Holder::Worker, &ours.files.client()).is_err(),
        "nothing is overwritten"
    );
}

#[test]
fn a_revocation_reaches_the_file_behind_a_link_or_is_refused() {
    let cluster = Cluster::configure(1);
    let (files, elsewhere) = (&cluster.files, tempfile::tempdir().unwrap());
    let [live, _] = [files.coordinator(1), files.authority()].map(|link| {
        let target = elsewhere.path().join(link.file_name().unwrap());
        std::fs::rename(&link, &target).unwrap();
        std::os::unix::fs::symlink(&target, link).unwrap();
        target
    });
    // A coordinator that reads its file as a member of the group must still be able to.
    std::fs::set_permissions(&live, PermissionsExt::from_mode(0o640)).unwrap();

    let key = config::issue(files, Holder::Worker, &files.0.join("new.toml")).unwrap();
    config::revoke(files, &key.to_string()).unwrap();

    assert!(CoordinatorConfig::load(&live).unwrap().0.cluster.revoked.contains(&key));
    assert!(files.coordinator(1).is_symlink() && files.authority().is_symlink());
    assert_eq!(live.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    std::fs::hard_link(&live, elsewhere.path().join("in-use.toml")).unwrap();
    let refusal = config::revoke(files, files.client().to_str().unwrap()).unwrap_err();
    assert!(refusal.to_string().contains("hard link"), "{refusal}");
}

#[test]
fn revocations_that_are_made_at_the_same_time_all_count() {
    let cluster = Cluster::configure(3);
    let files = &cluster.files;
    std::thread::scope(|scope| {
        for number in 0..8 {
            scope.spawn(move || {
                let key =
                    config::issue(files, Holder::Worker, &files.0.join(format!("{number}.toml"))).unwrap();
                config::revoke(files, &key.to_string()).unwrap();
            });
        }
    });
    for id in 1..=3 {
        assert_eq!(CoordinatorConfig::load(&files.coordinator(id)).unwrap().0.cluster.revoked.len(), 8);
    }
}

#[test]
fn a_key_that_one_file_has_revoked_stays_revoked_everywhere_whatever_the_files_say_later() {
    story(async {
        let cluster = Cluster::configure(3);
        let paths = [1, 2, 3].map(|id| cluster.files.coordinator(id));
        let old = paths.clone().map(|path| std::fs::read(path).unwrap());
        let key = config::revoke(&cluster.files, cluster.files.worker().to_str().unwrap()).unwrap();

        // First only one file lists the key, and then none does.
        for first_old in [1, 0] {
            paths.iter().zip(&old).skip(first_old).for_each(|(path, old)| std::fs::write(path, old).unwrap());
            let stop = tokio_util::sync::CancellationToken::new();
            let run = |path: &std::path::PathBuf| {
                let (config, endpoint) = CoordinatorConfig::load(path).unwrap();
                tokio::spawn(seedbed_fleet::coordinator::run(
                    config,
                    endpoint,
                    stop.clone().cancelled_owned(),
                ))
            };
            let running = paths.each_ref().map(run);
            let leader = cluster.leader().await;

            let status =
                seedbed_fleet::client::status(&cluster.submitter()).await.remove(leader as usize - 1).1;
            assert_eq!(status.unwrap().revoked, [key]);
            stop.cancel();
            for task in running {
                task.await.unwrap().unwrap();
            }
        }
    });
}

#[test]
fn an_issued_file_has_the_addresses_of_its_kind_and_not_a_coordinators_own_routes() {
    let cluster = Cluster::configure(1);
    let (path, out) = (cluster.files.coordinator(1), cluster.files.0.join("ci.toml"));
    let address = cluster.submitter().address_of(1).unwrap();
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(&address, "127.0.0.1:9")).unwrap();

    config::issue(&cluster.files, Holder::Submitter, &out).unwrap();

    assert_eq!(ClientConfig::load(&out).unwrap().address_of(1), Some(address));
}

#[test]
fn one_address_cannot_be_given_twice() {
    let layout =
        Layout { coordinators: ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:1"].map(Into::into).into() };
    let refusal = config::init(tempfile::tempdir().unwrap().path(), &layout).unwrap_err();
    assert!(refusal.to_string().contains("two coordinators"), "{refusal}");
}

#[test]
fn another_cluster_refuses_a_file_but_a_proxys_error_page_and_another_release_do_not() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    story(async {
        let ours = Cluster::configure(1);
        let address = ours.submitter().address_of(1).unwrap();
        let unknown_protocol = [21, 3, 3, 0, 2, 2, 120];
        let proxy = tokio::net::TcpListener::bind(&address).await.unwrap();
        for answer in [&b"HTTP/1.1 503 Service Unavailable\r\n\r\n"[..], &unknown_protocol] {
            let serve = async {
                let mut socket = proxy.accept().await.unwrap().0;
                socket.read_u8().await.unwrap();
                socket.write_all(answer).await.map(|()| socket)
            };
            let client = ours.submitter();
            let (called, _socket) = tokio::join!(client.connect(1, Service::Sweeps), serve);
            assert!(!called.err().unwrap().is_refusal());
        }
        drop(proxy);

        let mut listener = Cluster::configure(1).worker_endpoint().listen(address.parse().unwrap()).unwrap();
        tokio::spawn(async move { listener.accept().await });
        let statuses = seedbed_fleet::client::status(&ours.submitter()).await;
        assert!(matches!(seedbed_fleet::client::require_accepted(&statuses), Err(ClientError::Refused(_))));
    });
}

#[test]
fn a_revocation_in_one_file_reaches_every_coordinator() {
    story(async {
        let cluster = Cluster::configure(3);
        let key = cluster.worker_endpoint().key();
        let (mut config, reloader) = Vec::from_iter((1..=3).map(|id| {
            let (config, endpoint) = CoordinatorConfig::load(&cluster.files.coordinator(id)).unwrap();
            let reloader = endpoint.reloader();
            tokio::spawn(seedbed_fleet::coordinator::run(config.clone(), endpoint, std::future::pending()));
            (config, reloader)
        }))
        .remove(0);
        let until_all = async |test: &dyn Fn(&CoordinatorStatus) -> bool| {
            let client = cluster.submitter();
            while !seedbed_fleet::client::status(&client).await.iter().all(|it| it.1.as_ref().is_ok_and(test))
            {
            }
        };
        until_all(&|status| status.ledger.phase.has_rejoined()).await;

        config.cluster.revoked.insert(key);
        reloader.reload(&config.cluster).unwrap();

        until_all(&|status| status.revoked == [key]).await;
    });
}

#[test]
fn a_coordinator_whose_key_is_revoked_is_neither_served_nor_called_until_it_has_its_new_one() {
    story(async {
        let cluster = Cluster::start(3);
        let leaked =
            Endpoint::new(&CoordinatorConfig::load(&cluster.files.coordinator(1)).unwrap().0.cluster)
                .unwrap();
        let elsewhere = tempfile::tempdir().unwrap();
        let unedited = elsewhere.path().join("copy.toml");
        std::fs::copy(cluster.files.client(), &unedited).unwrap();
        let unaware = ClientConfig::load(&unedited).unwrap();
        let has_rejoined = |it: &(_, Result<CoordinatorStatus, _>)| {
            it.1.as_ref().is_ok_and(|it| it.ledger.phase.has_rejoined())
        };
        while !seedbed_fleet::client::status(&unaware).await.iter().all(has_rejoined) {}

        config::revoke(&cluster.files, cluster.files.coordinator(1).to_str().unwrap()).unwrap();

        for id in [2, 3] {
            while !matches!(leaked.connect(id, Service::Backup).await, Err(WireError::Revoked(_))) {}
        }
        assert!(cluster.submitter().connect(1, Service::Sweeps).await.is_err());
        // A process whose file lacks the line learns it from the others, before it has a session.
        let newcomer = ClientConfig::load(&unedited).unwrap();
        let (first, second) =
            tokio::join!(newcomer.connect(1, Service::Sweeps), newcomer.connect(2, Service::Sweeps));
        assert!(first.is_err() && second.is_ok());
        unaware.connect(2, Service::Status).await.unwrap();
        assert_eq!(unaware.revoked_coordinators(), [leaked.key()]);
        // Its connections from before end too.
        let phase = async || {
            let mut connection =
                ClientConfig::load(&unedited).unwrap().connect(1, Service::Status).await.unwrap();
            connection.recv::<CoordinatorStatus>().await.unwrap().ledger.phase
        };
        while phase().await != LedgerPhase::Electing {}
        cluster.client().sweeps().await.unwrap();
        let (_, renewed) = CoordinatorConfig::load(&cluster.files.coordinator(1)).unwrap();
        renewed.connect(2, Service::Peer).await.unwrap();
    });
}

#[test]
fn a_follower_tells_of_each_move_as_it_learns_of_it() {
    use seedbed_fleet::wire::LeaderStatus;

    story(async {
        let cluster = Cluster::configure(3);
        let coordinators = Vec::from_iter((1..=3).map(|id| {
            let (config, _) = CoordinatorConfig::load(&cluster.files.coordinator(id)).unwrap();
            let endpoint = Endpoint::new(&config.cluster).unwrap();
            let reloader = endpoint.reloader();
            tokio::spawn(seedbed_fleet::coordinator::run(config.clone(), endpoint, std::future::pending()));
            (config.cluster, reloader)
        }));
        let follower = async |id| {
            let mut connection = loop {
                if let Ok(connection) = cluster.submitter().connect(id, Service::Sweeps).await {
                    break connection;
                }
            };
            loop {
                match connection.recv().await.unwrap() {
                    LeaderStatus::Following { .. } => break (id as usize - 1, connection),
                    LeaderStatus::Leading { .. } => std::future::pending().await,
                    _ => {}
                }
            }
        };
        let (index, mut connection) = tokio::select! { it = follower(2) => it, it = follower(3) => it };
        let (mut file, reloader) = (coordinators[index].0.clone(), &coordinators[index].1);

        // If each waited for a status that is due anyway, they would take an hour.
        for number in 0..1800 {
            file.coordinators[index] = format!("127.0.0.1:{number}");
            reloader.reload(&file).unwrap();
            let tells = |it| matches!(it, LeaderStatus::Following { addresses, .. } if addresses == file.coordinators);
            while !tells(connection.recv().await.unwrap()) {}
        }
    });
}

#[test]
fn a_revocation_that_was_damaged_on_its_way_into_a_file_is_refused() {
    let cluster = Cluster::configure(3);
    let load = || CoordinatorConfig::load(&cluster.files.coordinator(2)).map(|(config, _)| config.cluster);
    let running = Endpoint::new(&load().unwrap()).unwrap();
    let key = config::revoke(&cluster.files, cluster.files.coordinator(1).to_str().unwrap()).unwrap();
    let sound = load().unwrap();
    let line = String::from(sound.revoked_coordinators.first().unwrap().clone());
    let other_key = line.replace(&key.to_string(), &running.key().to_string());

    for damaged in [line[..line.len() - 2].into(), format!("{line}00"), format!("{key}:"), other_key] {
        let mut file = sound.clone();
        file.revoked_coordinators.insert(damaged.try_into().unwrap());

        for refusal in [Endpoint::new(&file).err().unwrap(), running.reloader().reload(&file).unwrap_err()] {
            assert!(refusal.to_string().contains("signature"), "{refusal}");
        }
        assert_eq!(running.revoked_coordinators(), []);
    }
    running.reloader().reload(&sound).unwrap();
    assert_eq!(running.revoked_coordinators(), [key]);
}

#[test]
fn a_status_from_a_revoked_key_is_refused_whichever_coordinator_answers_first() {
    story(async {
        let cluster = Cluster::configure(3);
        let load = |id| CoordinatorConfig::load(&cluster.files.coordinator(id)).unwrap().0;
        let leaked = load(1);
        config::revoke(&cluster.files, cluster.files.coordinator(1).to_str().unwrap()).unwrap();
        let mut unaware = load(2).cluster;
        unaware.revoked_coordinators.clear();
        for config in [leaked, load(2), load(3)] {
            let endpoint = Endpoint::new(&config.cluster).unwrap();
            tokio::spawn(seedbed_fleet::coordinator::run(config, endpoint, std::future::pending()));
        }

        let mut rounds = 0;
        while rounds < 30 {
            let statuses = seedbed_fleet::client::status(&Endpoint::new(&unaware).unwrap()).await;
            if statuses[1].1.is_ok() {
                assert!(statuses[0].1.is_err(), "it was believed");
                rounds += 1;
            }
        }
    });
}

#[test]
fn no_old_file_brings_a_coordinators_revoked_key_back() {
    story(async {
        let cluster = Cluster::configure(3);
        let load = |id| CoordinatorConfig::load(&cluster.files.coordinator(id)).unwrap().0;
        let old = [1, 2, 3].map(load);
        let key = config::revoke(&cluster.files, cluster.files.coordinator(3).to_str().unwrap()).unwrap();

        // First only the renewed file lists the key. Then none does, and its holder runs.
        for (files, have_rejoined) in
            [([old[0].clone(), old[1].clone(), load(3)], true), (old.clone(), false)]
        {
            let stop = tokio_util::sync::CancellationToken::new();
            let running = files.map(|config| {
                let endpoint = Endpoint::new(&config.cluster).unwrap();
                tokio::spawn(seedbed_fleet::coordinator::run(
                    config,
                    endpoint,
                    stop.clone().cancelled_owned(),
                ))
            });
            let is_settled = |(_, status): &(_, Result<CoordinatorStatus, _>)| {
                status.as_ref().is_ok_and(|it| match it.ledger.phase {
                    LedgerPhase::Following { .. } | LedgerPhase::Leading { .. } => true,
                    LedgerPhase::Surveying { .. } => !have_rejoined,
                    _ => false,
                })
            };
            let client = Endpoint::new(&old[0].cluster).unwrap();
            while !seedbed_fleet::client::status(&client).await[..2].iter().all(is_settled) {}

            for id in [1, 2] {
                let newcomer = Endpoint::new(&old[0].cluster).unwrap();
                newcomer.connect(id, Service::Status).await.unwrap();
                assert_eq!(newcomer.revoked_coordinators(), [key]);
            }
            stop.cancel();
            for task in running {
                task.await.unwrap().unwrap();
            }
        }
    });
}
