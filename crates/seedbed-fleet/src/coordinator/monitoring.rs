//! Metrics and `/health`, over plain HTTP.
//!
//! Each answer is made from the coordinator's status when it is asked for. A gauge whose value the coordinator does not
//! know is left out, since a 0 or an old value would be acted on.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use metrics::{describe_counter, describe_gauge, describe_histogram, gauge};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{interval, sleep, timeout};

use super::Coordinator;
use crate::ledger::LedgerPhase;
use crate::protocol::sweeps::CoordinatorStatus;

/// A disk that has begun to hang never answers, but soon it is no longer asked.
const STATUS_LIMIT: Duration = Duration::from_secs(5);
/// Callers have no key, so they must not hold the descriptors that workers need.
const CONNECTION_LIMIT: Duration = Duration::from_secs(10);
const CONNECTIONS_MAX: usize = 64;
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// The listener, and the process's counters and summaries.
pub(super) struct Monitoring {
    listener: TcpListener,
    totals: PrometheusHandle,
    /// A status measures the disk, so only one is asked for at a time.
    asking: Mutex<()>,
}

impl Monitoring {
    pub(super) async fn listen(address: SocketAddr) -> anyhow::Result<Monitoring> {
        let listener = TcpListener::bind(address).await?;
        let totals = PrometheusBuilder::new().install_recorder()?;
        describe_totals();
        tracing::info!("metrics are served at {}", listener.local_addr()?);
        Ok(Monitoring { listener, totals, asking: Mutex::default() })
    }

    pub(super) async fn serve(&self, coordinator: &Coordinator) -> Infallible {
        let (mut callers, mut upkeep) = (FuturesUnordered::new(), interval(UPKEEP_INTERVAL));
        loop {
            tokio::select! {
                accepted = self.listener.accept(), if callers.len() < CONNECTIONS_MAX => match accepted {
                    Ok((stream, _)) => callers.push(self.serve_caller(stream, coordinator)),
                    Err(_) => sleep(ACCEPT_RETRY).await,
                },
                Some(()) = callers.next() => {}
                _ = upkeep.tick() => self.totals.run_upkeep(),
            }
        }
    }

    async fn serve_caller(&self, stream: TcpStream, coordinator: &Coordinator) {
        let service = service_fn(|request| self.answer(request.uri().path() == "/health", coordinator));
        let served = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        let _the_caller_may_have_gone = timeout(CONNECTION_LIMIT, served).await;
    }

    async fn answer(
        &self,
        is_health: bool,
        coordinator: &Coordinator,
    ) -> hyper::http::Result<Response<String>> {
        let ask = async {
            let _asking = self.asking.lock().await;
            coordinator.status().await.ok()
        };
        let (code, text) = match timeout(STATUS_LIMIT, ask).await.ok().flatten() {
            None => (StatusCode::SERVICE_UNAVAILABLE, "its disk does not answer".into()),
            Some(status) if !is_health => (StatusCode::OK, render_gauges(&status) + &self.render_totals()),
            Some(status) => health(&status),
        };
        Response::builder().status(code).header(CONTENT_TYPE, "text/plain").body(text)
    }

    /// The exporter gives 0 for the quantiles of a summary that has no recent sample. No sample is ever 0.
    fn render_totals(&self) -> String {
        let is_known = |line: &&str| !(line.contains("{quantile=") && line.ends_with(" 0\n"));
        self.totals.render().split_inclusive('\n').filter(is_known).collect()
    }
}

/// A status may name paths and addresses, so its words are not for callers without a key.
fn health(CoordinatorStatus { ledger, .. }: &CoordinatorStatus) -> (StatusCode, String) {
    let why = match ledger.saved_nothing_for {
        _ if !ledger.takes_part() => "it neither leads nor hears a leader",
        Some(_) => "writes are waiting, and none is being saved",
        None => return (StatusCode::OK, "OK".into()),
    };
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}; `seedbed cluster status` says more"))
}

fn render_gauges(CoordinatorStatus { ledger, load, .. }: &CoordinatorStatus) -> String {
    let recorder = PrometheusBuilder::new().build_recorder();
    let set = |name: &'static str, value: u64, help: &'static str| {
        metrics::with_local_recorder(&recorder, || {
            describe_gauge!(name, help);
            gauge!(name).set(value as f64);
        })
    };
    let leads = matches!(ledger.phase, LedgerPhase::Leading { .. });
    set("seedbed_leading", leads.into(), "1 if this coordinator leads, and otherwise 0");
    set("seedbed_rejoined", ledger.takes_part().into(), "1 if it leads or hears a leader, and otherwise 0");
    if ledger.knows_its_disk() {
        set("seedbed_disk_low", ledger.low_disk.is_some().into(), "1 if its disk is too full for new sweeps");
        set("seedbed_disk_bytes", ledger.disk_bytes, "The space that its data directory takes");
    }
    if ledger.knows_its_log() {
        set("seedbed_term", ledger.term, "The number of the latest election that it knows of");
        set("seedbed_log_entries_applied", ledger.applied, "Entries of the log that it has applied");
    }
    if let Some(load) = load {
        let blocked = ledger.large_messages_lost.len() as u64;
        set("seedbed_followers_losing_large_messages", blocked, "Followers whose links lose large packets");
        set("seedbed_workers", load.workers, "Workers that are connected to this leader");
        set(
            "seedbed_workers_benched",
            load.workers_benched,
            "Workers that get no work, as they keep failing",
        );
        set("seedbed_slots", load.slots, "Slots of the connected workers");
        set("seedbed_slots_busy", load.slots_busy, "Slots that hold a lease");
        set("seedbed_leader_seconds_behind", load.seconds_behind, "How long it has been behind with reports");
        set("seedbed_sweeps_open", load.sweeps, "Sweeps that have not ended");
        set("seedbed_jobs_open", load.jobs, "Runs and audits of open sweeps that lack a saved result");
        set(
            "seedbed_second_copies",
            load.second_copies,
            "Copies of stragglers that it has started in its term",
        );
    }
    recorder.handle().render()
}

fn describe_totals() {
    describe_counter!("seedbed_verdicts_total", "Verdicts that this coordinator saved as leader, by outcome");
    describe_counter!(
        "seedbed_audits_total",
        "Results of audits that this coordinator took in as leader, by finding"
    );
    describe_counter!("seedbed_unfinished_attempts_total", "Attempts that gave no verdict");
    describe_histogram!("seedbed_commit_seconds", "How long a write of results took to reach a quorum");
    describe_histogram!("seedbed_commit_commands", "How many results shared one write");
}
