//! The ledger as the rest of a coordinator sees it.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{LinearizerOption, LogIdOptionExt, ReadPolicy};
use tokio::sync::watch;

use super::backup_offer::BackupOffer;
use super::command::{Command, CommandResult};
use super::config::LedgerConfig;
use super::disk_space::{DiskSpace, space_taken_by};
use super::incarnation::Incarnation;
use super::machine::view::{LedgerView, QueryError};
use super::raft::Raft;
use super::raft::timing::{ELECTION_MS_MAX, stretched};
use super::record::{Position, Sweep, SweepState};
use super::replica::{LedgerError, Replica, propose, while_leading};
use super::roster::Roster;
use super::serve;
use super::snapshot::{self, Snapshot};
use super::stalls::STALL;
use super::status::{Leadership, LedgerPhase, LedgerStatus, StopReason, hanging};
use super::store::{self, Store};
use super::uploads::Upload;
use crate::wire::{ClusterIdentity, Connection, CoordinatorId, Endpoint};

/// Three roll calls.
const SWEEP_ROOM_WAIT: Duration = Duration::from_millis(1500);
const SWEEP_ROOM_POLL: Duration = Duration::from_millis(50);

/// One coordinator's handle on the replicated ledger. Clones are cheap.
#[derive(Clone)]
pub struct Ledger(Arc<Replica>);

impl Ledger {
    /// Prepares one coordinator's data directory for a new cluster. This is the only way to begin a history:
    /// a directory that is merely empty waits to copy one.
    pub fn init(data: &Path, cluster: &ClusterIdentity) -> io::Result<()> {
        store::found(data, cluster)
    }

    /// Starts opening the disk and rejoining, in the background. It runs until it is shut down or stops.
    pub fn start(config: LedgerConfig, endpoint: Endpoint) -> Ledger {
        let ledger = Ledger(Arc::new(Replica::new(config, endpoint)));
        let replica = ledger.0.clone();
        tokio::spawn(async move { replica.run().await });
        ledger
    }

    /// Answers coordinator `from` on `connection`. Peers must be served from the start, or none can rejoin.
    pub async fn serve_peer(&self, from: CoordinatorId, connection: Connection) {
        let served = self.0.shut_down.run_until_cancelled(serve::serve(&self.0, from, connection)).await;
        if let Some(Err(error)) = served {
            tracing::debug!("a connection from coordinator {from} ended: {error}");
        }
    }

    /// Sends the whole state to a caller of [`back_up`](super::back_up), if this coordinator leads.
    pub async fn serve_backup(&self, mut connection: Connection) -> anyhow::Result<()> {
        let Ok(store) = self.prepare_a_backup().await else {
            let phase = self.0.phase.borrow().to_string();
            return Ok(connection.send(&BackupOffer::Err(phase)).await?);
        };
        let snapshot = Snapshot::of(store.state());
        connection.send(&BackupOffer::Ok(())).await?;
        let send = snapshot::send(&mut connection, &store, snapshot);
        Ok(store.closing.run_until_cancelled(send).await.ok_or(LedgerError::NotLeader)??)
    }

    /// Returns the store once it has every confirmed write, and this leader's retention, which a restored cluster is given.
    async fn prepare_a_backup(&self) -> Result<Arc<Store>, LedgerError> {
        let incarnation = self.confirm_leadership().await?;
        let retention = self.0.config.settings.retention();
        if ask(&incarnation.store, |view| Ok(view.retention()?)).await? != Some(retention) {
            propose(&self.0, &incarnation, vec![Command::collection(Duration::ZERO, retention)]).await?;
        }
        Ok(incarnation.store.clone())
    }

    /// Waits until the ledger has stopped for good and closed its files.
    pub async fn stopped(&self) -> StopReason {
        let mut phase = self.phase();
        loop {
            if let LedgerPhase::Stopped(why) = &*phase.borrow_and_update() {
                return why.clone();
            }
            phase.changed().await.expect("`self` holds the sender");
        }
    }

    /// Stops the ledger and waits for that.
    pub async fn shut_down(&self) {
        self.0.shut_down.cancel();
        self.stopped().await;
    }

    /// Applies `commands` in order, as one log entry, and returns once a quorum has synced it. Concurrent
    /// writes share syncs, and wait their turn when too many bytes are under way.
    pub async fn write(&self, commands: Vec<Command>) -> Result<(Vec<CommandResult>, Position), LedgerError> {
        let any = |test: fn(&Command) -> bool| commands.iter().any(test);
        let incarnation = self.incarnation()?;
        self.require_room(&commands).await?;
        let may_leave_garbage = any(|command| matches!(command, Command::Submit { .. } | Command::Delete(_)));
        let written = propose(&self.0, &incarnation, commands).await?;
        if may_leave_garbage {
            self.0.garbage_due.notify_one();
        }
        Ok(written)
    }

    /// Like a [`write`](Self::write) that uploads `files`. Clients that submit one build at the same time all send it, and
    /// only the first copy of each file goes through the log.
    pub async fn write_files(
        &self,
        files: Vec<bytes::Bytes>,
    ) -> Result<(Vec<CommandResult>, Position), LedgerError> {
        let whole = Vec::from_iter(files.into_iter().flat_map(Command::upload));
        let file_of = |command: &Command| match *command {
            Command::PutChunk { file, .. } => Some(file),
            _ => None,
        };
        let names = BTreeSet::from_iter(whole.iter().filter_map(file_of));
        let _turns = self.0.uploads.take_turns(&names).await;
        let find_stored = move |view: &LedgerView| {
            let if_stored = |file| view.file_len(file).map(|length| length.map(|_| file)).transpose();
            names.into_iter().filter_map(if_stored).collect::<Result<BTreeSet<_>, _>>()
        };
        let stored = self.read_local(find_stored).await?;
        // Sealing a file again confirms it and keeps it, unless it has expired since that look.
        let needed =
            whole.iter().filter(|command| file_of(command).is_none_or(|file| !stored.contains(&file)));
        let written = self.write(needed.cloned().collect()).await?;
        if stored.is_empty() || written.0.iter().all(Result::is_ok) {
            Ok(written)
        } else {
            self.write(whole).await
        }
    }

    /// While this coordinator leads and has room for sweeps, none of these files expires until the result is dropped.
    pub(crate) fn begin_upload(&self, parts: Vec<seedbed_format::Digest>) -> Upload {
        self.0.uploads.begin(parts)
    }

    /// Whether this disk, and those that a majority needs, had room for files when they were last measured.
    pub(crate) fn had_room_for_files(&self) -> bool {
        let own = self.0.incarnation().and_then(|it| it.store.last_space());
        own.into_iter().chain(self.0.peers.followers_space()).all(|space| space.has_room_for_files())
    }

    /// The bytes that sweeps may still take on the fullest of those disks, and its size.
    pub(crate) fn room_for_sweeps(&self) -> Option<(u64, u64)> {
        let own = self.0.incarnation().and_then(|it| it.store.last_space());
        let disks = own.into_iter().chain(self.0.peers.followers_space());
        disks.map(|space| (space.usable_bytes(), space.total_bytes)).min()
    }

    /// Fails if this disk, or one that a majority needs, is too low for a new sweep, a file or a verdict among `commands`.
    ///
    /// Nobody repeats a sweep that was refused, so that waits a little. This leader may be about to make way, or be so new
    /// that only a low follower has answered it.
    pub async fn require_room(&self, commands: &[Command]) -> Result<(), LedgerError> {
        let is_a_sweep = commands.iter().any(|command| matches!(command, Command::Submit { .. }));
        let deadline = tokio::time::Instant::now() + SWEEP_ROOM_WAIT + 4 * self.round_trip();
        loop {
            match self.require_room_now(commands).await {
                Err(LedgerError::DiskFull { .. }) if is_a_sweep && tokio::time::Instant::now() < deadline => {
                    let pause = async |_: &Raft| {
                        tokio::time::sleep(SWEEP_ROOM_POLL).await;
                        Some(())
                    };
                    while_leading(&self.0, &*self.incarnation()?, pause).await?;
                }
                found => return found,
            }
        }
    }

    async fn require_room_now(&self, commands: &[Command]) -> Result<(), LedgerError> {
        let incarnation = self.incarnation()?;
        // If the disk hangs, so does this write, and a leader is then replaced at once.
        let try_the_disk = async {
            tokio::time::sleep(STALL).await;
            let _ = propose(&self.0, &incarnation, Vec::new()).await;
            std::future::pending().await
        };
        let space = tokio::select! {
            space = self.0.space_for_writes(&incarnation.store) => space,
            never = try_the_disk => never,
        };
        let Some(space) = space.filter(|it| !it.has_room_for_sweeps()) else {
            return Ok(());
        };
        for command in commands {
            let fits = match *command {
                Command::PutChunk { .. } => space.has_room_for_files(),
                // One that the ledger will only refuse or compare needs no room.
                Command::Save { sweep, .. } => {
                    let is_open = |sweep: Sweep| sweep.state == SweepState::Open;
                    space.has_room_for_verdicts()
                        || !self.read_local(move |view| Ok(view.sweep(sweep).is_ok_and(is_open))).await?
                }
                Command::Submit { sweep, .. } => {
                    self.read_local(move |view| Ok(view.sweep(sweep).is_ok())).await?
                }
                _ => true,
            };
            if !fits {
                return Err(LedgerError::DiskFull { free_bytes: space.free_bytes });
            }
        }
        Ok(())
    }

    /// Answers `question` from a view that includes every write confirmed before this call, by any leader.
    /// `seen` is the highest position that the caller has ever been given.
    pub async fn read<T: Send + 'static>(
        &self,
        seen: Position,
        question: impl FnOnce(&LedgerView) -> Result<T, QueryError> + Send + 'static,
    ) -> Result<(T, Position), LedgerError> {
        let incarnation = self.confirm_leadership().await?;
        let answer = ask(&incarnation.store, move |view| {
            if view.includes(seen)? { Ok(Some((question(view)?, view.position()?))) } else { Ok(None) }
        });
        answer.await?.ok_or(LedgerError::HistoryLost).inspect_err(|error| tracing::error!("{error}"))
    }

    /// Answers `question` from this coordinator's own copy, however far behind that is. It is meant for
    /// files, which are named by their contents and so cannot be stale.
    pub async fn read_local<T: Send + 'static>(
        &self,
        question: impl FnOnce(&LedgerView) -> Result<T, QueryError> + Send + 'static,
    ) -> Result<T, LedgerError> {
        ask(&self.incarnation()?.store, question).await
    }

    /// Follows whether this coordinator leads.
    pub fn leadership(&self) -> watch::Receiver<Leadership> {
        self.0.leadership.subscribe()
    }

    /// Follows what this coordinator is doing.
    pub fn phase(&self) -> watch::Receiver<LedgerPhase> {
        self.0.phase.subscribe()
    }

    /// Whether its disk or a peer's is slow, so that an election may take long.
    pub fn has_slow_disks(&self) -> bool {
        self.0.peers.pace.is_slow() || !self.0.peers.slack().is_zero()
    }

    /// The round trip to the furthest coordinator, for which its timeouts are set.
    pub fn round_trip(&self) -> Duration {
        self.0.peers.round_trip()
    }

    /// Follows the latest write that this coordinator has applied.
    pub fn changes(&self) -> watch::Receiver<Position> {
        self.0.changes.subscribe()
    }

    /// This coordinator's account of itself. It blocks while it measures the disk, unless that is known to hang.
    pub fn status(&self) -> LedgerStatus {
        let phase = self.0.phase.borrow().clone();
        let (disk_bytes, space) =
            match phase == hanging() || self.0.incarnation().is_some_and(|it| it.disk_hangs()) {
                true => (0, None),
                false => (space_taken_by(&self.0.config.data), self.space()),
            };
        let mut status = LedgerStatus {
            id: self.0.config.id,
            phase,
            term: 0,
            applied: 0,
            purged: 0,
            disk_bytes,
            retired: None,
            saved_nothing_for: None,
            large_messages_lost: Vec::new(),
            low_disk: space.filter(|it| !it.has_room_for_sweeps()).map(|it| it.free_bytes),
        };
        let Some(incarnation) = self.0.incarnation() else { return status };
        status.note_waiting_writes(incarnation.stuck_since.lock().unwrap().map(|since| since.elapsed()));
        status.large_messages_lost = incarnation.echoes.lost();
        if let Some(metrics) = incarnation.raft.get().map(Raft::metrics) {
            let metrics = metrics.borrow_watched();
            status.term = metrics.current_term;
            status.applied = metrics.last_applied.next_index();
            status.purged = metrics.purged.next_index();
            status.retired = Roster::of_stored(&metrics.membership_config).voters.absentee();
        }
        status
    }

    /// Returns once this coordinator's state has every write that any leader had confirmed before the call.
    async fn confirm_leadership(&self) -> Result<Arc<Incarnation>, LedgerError> {
        let incarnation = self.incarnation()?;
        while_leading(&self.0, &incarnation, async |raft| {
            self.0.comparisons.tried.wait().await;
            let limit = stretched(ELECTION_MS_MAX, self.0.peers.round_trip()) + self.0.peers.slack();
            loop {
                let known = self.0.peers.known();
                let option = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(limit);
                raft.ensure_linearizable(option).await.ok()?;
                // Otherwise the majority that has answered may include a process that has been replaced.
                if self.0.peers.known() == known {
                    break Some(());
                }
            }
        })
        .await?;
        Ok(incarnation)
    }

    #[cfg(test)]
    pub(super) fn store(&self) -> Arc<Store> {
        self.incarnation().unwrap().store.clone()
    }

    #[cfg(test)]
    pub(super) fn peers(&self) -> Arc<super::peers::Peers> {
        self.0.peers.clone()
    }

    #[cfg(test)]
    pub(super) fn led_at(&self) -> Option<tokio::time::Instant> {
        *self.incarnation().ok()?.led_at.lock().unwrap()
    }

    #[cfg(test)]
    pub(super) async fn make_way_for(&self, id: CoordinatorId) {
        self.incarnation().unwrap().raft.wait().await.trigger().transfer_leader(id).await.unwrap();
    }

    #[cfg(test)]
    pub(super) async fn change_voters(&self, voters: super::roster::Voters) -> Result<(), LedgerError> {
        let membership = voters.to_membership(self.0.peers.ids().count() + 1);
        let change = async |raft: &Raft| {
            raft.append_membership(membership, openraft::EntryPayload::Blank, []).await.ok()
        };
        while_leading(&self.0, &*self.incarnation()?, change).await.map(drop)
    }

    fn space(&self) -> Option<DiskSpace> {
        self.0.incarnation().map_or_else(|| DiskSpace::at(&self.0.config.data), |it| it.store.space())
    }

    fn incarnation(&self) -> Result<Arc<Incarnation>, LedgerError> {
        self.0.incarnation().ok_or(LedgerError::NotLeader)
    }
}

/// A failure of the store ends this incarnation, so the caller is sent to whoever leads next.
async fn ask<T: Send + 'static>(
    store: &Arc<Store>,
    question: impl FnOnce(&LedgerView) -> Result<T, QueryError> + Send + 'static,
) -> Result<T, LedgerError> {
    let answer = store.run(|store| match question(&LedgerView::new(store.state().view().rows())) {
        Ok(answer) => Ok(Ok(answer)),
        Err(QueryError::Refused(refusal)) => Ok(Err(refusal)),
        Err(QueryError::Store(error)) => Err(error),
    });
    Ok(answer.await.map_err(|_| LedgerError::NotLeader)??)
}
