//! Telling a scenario that has been shortened from one that its nodes have ended sooner.
//!
//! A loop of pauses with fewer rounds and a poll that a fix has ended spend their time alike. But a scenario is a
//! function of what it sees. If it does something else, or ends, before its nodes have done anything else, it was edited.

use seedbed_format::log::{Entry, What};
use seedbed_format::{Digest, Remark, Speaker, Transcript, VirtualTime};

/// Writes the transcript of a log.
#[derive(Default)]
pub(crate) struct Scribe {
    pub transcript: Transcript,
    /// Whether it keeps the traffic even if that fills the transcript.
    needs_traffic: bool,
    /// The time of the previous entry, if that was at a node and is not in the transcript for certain.
    unsaid_at: Option<VirtualTime>,
}

impl Scribe {
    /// For a log that is to be compared with this transcript.
    pub fn like(old: Option<&Transcript>) -> Self {
        let lacks_traffic = old.is_some_and(|old| old.lacks_traffic);
        let transcript = Transcript { remarks: Vec::new(), lacks_traffic };
        Self { transcript, needs_traffic: !lacks_traffic, unsaid_at: None }
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: &Entry) {
        let speaker = match &entry.what {
            What::Event(_) | What::Publish(..) | What::Exit(_) => Some(Speaker::Node),
            What::Send(..) | What::Synced => Some(Speaker::Traffic),
            // A condition on something else than events and values has been met.
            What::CheckHeld(_) | What::WindowOpen(_) if self.unsaid_at == Some(entry.time) => {
                Some(Speaker::Node)
            }
            What::Command(_)
            | What::Boot(_)
            | What::Signal(_)
            | What::Crash
            | What::Pause
            | What::Partition { .. } => {
                // A step of the schedule may wait for an input of a node, and so move with it.
                Some(if entry.decided { Speaker::Node } else { Speaker::Scenario })
            }
            _ => None,
        };
        let is_unsaid = entry.node.is_some() && matches!(speaker, None | Some(Speaker::Traffic));
        self.unsaid_at = is_unsaid.then_some(entry.time);
        let Transcript { remarks, lacks_traffic } = &mut self.transcript;
        let Some(speaker) = speaker.filter(|&it| it != Speaker::Traffic || !*lacks_traffic) else { return };
        if remarks.len() < Transcript::REMARKS_MAX {
            remarks.push(Remark { time: entry.time, speaker, digest: digest(entry) });
        }
        if remarks.len() == Transcript::REMARKS_MAX && !*lacks_traffic && !self.needs_traffic {
            remarks.retain(|remark| remark.speaker != Speaker::Traffic);
            *lacks_traffic = true;
        }
    }
}

/// It leaves out ids, which any edit changes, and the words of commands and checks, which no scenario reacts to.
fn digest(entry: &Entry) -> [u8; 2] {
    let node = entry.node.map(|node| node.0);
    let text = match &entry.what {
        What::Event(text) => format!("{node:?} {text}"),
        What::Publish(name, bytes, _) => format!("{node:?} {name} {bytes:?}"),
        What::Send(it, _) => format!("{node:?} {} {} {}", it.destination, it.label.kind.name(), it.length),
        _ => format!("{node:?}"),
    };
    let [first, second, ..] = Digest::of(text.as_bytes()).0;
    [first, second]
}

/// Whether the `new` run has every remark of the `old` one, but for any of the instant at which that failed.
pub(super) fn repeats(old: &Transcript, new: &Transcript, failed_at: VirtualTime) -> bool {
    let before = |it: &Transcript| it.remarks.partition_point(|remark| remark.time < failed_at);
    old.remarks.len() < Transcript::REMARKS_MAX && old.remarks[..before(old)] == new.remarks[..before(new)]
}

/// Whether the `new` run, which is judged until `end`, first differs from the `old` one in something that its scenario
/// does, or by ending.
pub(super) fn scenario_departs_first(old: &Transcript, new: &Transcript, end: VirtualTime) -> bool {
    // One more node or command at the start shortens nothing.
    let counts = |it: &&Remark| it.speaker != Speaker::Scenario || it.time > VirtualTime::ZERO;
    let [mut olds, mut news] = [old, new].map(|it| it.remarks.iter().filter(counts));
    let (was, is) = loop {
        match (olds.next(), news.next()) {
            (Some(was), Some(is)) if was == is && is.time <= end => {}
            pair => break pair,
        }
    };
    let has_run_out =
        |next: Option<_>, of: &Transcript| next.is_none() && of.remarks.len() == Transcript::REMARKS_MAX;
    // What was due at the very end may not have had its turn.
    let due = was.filter(|was| was.time < end).into_iter().chain(is.filter(|is| is.time <= end));
    // Of two remarks at one instant, the scenario's may follow from the absence of the other.
    let first = due.min_by_key(|it| (it.time, it.speaker == Speaker::Scenario));
    !has_run_out(was, old)
        && !has_run_out(is, new)
        && first.is_none_or(|first| first.speaker == Speaker::Scenario)
}

/// Whether the `new` run's scenario leaves out something that it did by `end`, before its nodes do anything else.
pub(super) fn scenario_omits(old: &Transcript, new: &Transcript, end: VirtualTime) -> bool {
    let mut news = new.remarks.iter();
    for was in old.remarks.iter().take_while(|was| was.time <= end) {
        let is_added = |is: &Remark| is != was && is.speaker == Speaker::Scenario && is.time <= was.time;
        match news.find(|is| !is_added(is)) {
            Some(is) if is == was => {}
            None if new.remarks.len() == Transcript::REMARKS_MAX => return false,
            is => return was.speaker == Speaker::Scenario && is.is_none_or(|is| is.time > was.time),
        }
    }
    false
}
