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

/// It leaves out ids, which any edit changes, and the arguments of commands and the words of checks, which no scenario
/// reacts to. For an action, the first byte stands for its kind alone.
fn digest(entry: &Entry) -> [u8; 2] {
    let node = entry.node.map(|node| node.0);
    let action = |kind: &str| [kind, &format!("{node:?}")].map(|text| Digest::of(text.as_bytes()).0[0]);
    let text = match &entry.what {
        What::Event(text) => format!("{node:?} {text}"),
        What::Publish(name, bytes, _) => format!("{node:?} {name} {bytes:?}"),
        What::Send(it, _) => format!("{node:?} {} {} {}", it.destination, it.label.kind.name(), it.length),
        What::Command(text) => return action(&kind_of(text)),
        What::Boot(_) => return action("a boot"),
        What::Signal(_) | What::Crash | What::Pause | What::Partition { .. } => return action("a fault"),
        _ => format!("{node:?}"),
    };
    let [first, second, ..] = Digest::of(text.as_bytes()).0;
    [first, second]
}

/// A command's first word, and the names of types and variants that come before any number or text in it.
fn kind_of(command: &str) -> String {
    let opening = command.split(|it: char| it.is_numeric() || it == '"').next().unwrap_or_default();
    let mut words = opening.split(|it: char| !it.is_alphabetic());
    words.next().into_iter().chain(words.filter(|word| word.starts_with(char::is_uppercase))).collect()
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

/// Whether the `new` run's scenario departs from the `old` one before its nodes do, and leaves out something by `end`.
pub(super) fn scenario_omits(old: &Transcript, new: &Transcript, end: VirtualTime) -> bool {
    let due = || old.remarks.iter().take_while(|was| was.time <= end);
    let mut rest = &new.remarks[..];
    for was in due() {
        let is_added = |is: &&Remark| *is != was && is.speaker == Speaker::Scenario && is.time <= was.time;
        if let [is, later @ ..] = &rest[rest.iter().take_while(is_added).count()..]
            && is == was
        {
            rest = later;
            continue;
        }
        // Of two remarks at one instant, the scenario's may follow from the absence of the other.
        let first =
            rest.iter().take(1).chain([was]).min_by_key(|it| (it.time, it.speaker == Speaker::Scenario));
        return first.is_some_and(|first| first.speaker == Speaker::Scenario)
            && due().any(|was| was.speaker == Speaker::Scenario && has_fewer(old, new, was));
    }
    false
}

/// Whether the `new` run is known to give some node fewer actions of this one's kind by its time, however the nodes
/// are numbered.
fn has_fewer(old: &Transcript, new: &Transcript, action: &Remark) -> bool {
    let is_alike = |it: &&Remark| {
        it.speaker == Speaker::Scenario && it.digest[0] == action.digest[0] && it.time <= action.time
    };
    let [were, are] = [old, new].map(|it| {
        let mut counts = [0; 256];
        it.remarks.iter().filter(is_alike).for_each(|it| counts[usize::from(it.digest[1])] += 1);
        counts.sort_unstable();
        counts
    });
    are.iter().zip(&were).any(|(is, was)| is < was)
        && new.remarks.get(Transcript::REMARKS_MAX - 1).is_none_or(|last| last.time > action.time)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a remark. Its first letter is its kind, which is a capital for the scenario's, and its digits are its
    /// node and its time.
    fn transcript(words: &str) -> Transcript {
        let remark = |word: &str| {
            let &[kind, node, time] = word.as_bytes() else { panic!("{word} is no remark") };
            let speaker = if kind.is_ascii_uppercase() { Speaker::Scenario } else { Speaker::Node };
            Remark { time: VirtualTime(u64::from(time - b'0')), speaker, digest: [kind, node] }
        };
        Transcript { remarks: words.split(' ').map(remark).collect(), lacks_traffic: false }
    }

    fn omits(old: &str, new: &str) -> bool {
        scenario_omits(&transcript(old), &transcript(new), VirtualTime(5))
    }

    #[test]
    fn fewer_actions_are_seen_whatever_follows_them_at_their_instant() {
        assert!(omits("J01 J01 d02", "J01 d02"));
        assert!(omits("J01 J01 G01 s01 d02", "J01 G01 s01 d02"));
        assert!(omits("J00 J00 B10 p10", "J00 B10 p10"));
        assert!(omits("J00 d01 J01 d02", "J00 d01 G01 s01"));
        assert!(omits("J01 b01 J01 b01 J11 b11", "J01 b01 J11 b11"));
    }

    #[test]
    fn fewer_actions_are_seen_behind_another_edit_and_when_more_nodes_share_them() {
        assert!(omits("B00 T00 J00 J00", "B00 B10 T10 J10"));
        assert!(omits("T00 T10 J01 J01", "T10 T00 J01"));
        assert!(omits("B00 p00 J01 J01", "B00 p00 B10 p10 J01"));
        assert!(omits("J00 J00 J00 J00", "J00 J10 J00 J10"));
    }

    #[test]
    fn a_commands_kind_has_its_variants_and_none_of_its_values() {
        assert_ne!(kind_of("Client(Job)"), kind_of("Client(Go)"));
        assert_ne!(kind_of("Request { op: Put }"), kind_of("Request { op: Get }"));
        assert_eq!(kind_of("Put { key: 1, at: Near }"), kind_of("Put { key: \"Other\", at: Far }"));
        assert_eq!(kind_of("ping ada"), kind_of("ping bob"));
    }

    #[test]
    fn more_actions_another_order_or_a_nodes_new_answer_is_no_omission() {
        assert!(!omits("B00 J00 d05", "B00 B10 J10 d11"));
        assert!(!omits("J00 J10 d05", "J10 J00 d01"));
        assert!(!omits("J01 J01 d02", "J01 r01 d02"));
        assert!(!omits("J00 J02", "J00 r01"));
    }
}
