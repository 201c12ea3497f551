//! Which unsynced operations a loss of power keeps, and how a story tells of them.

use super::dependencies::{SECTOR, add_dependencies};
use super::log::{Operation, Reach};
use super::update::DiskUpdate;
use crate::dice::Dice;
use seedbed_format::schedule::KeptWrite;

/// The fate of each unsynced operation of a disk.
pub struct Survivors<'a> {
    operations: &'a [Operation],
    /// For each operation, how many of its bytes are kept, or `None` if it is lost.
    lengths: Vec<Option<u64>>,
    /// For each operation, whether a later kept one needs it. It is then kept whole.
    needed: Vec<bool>,
}

impl<'a> Survivors<'a> {
    /// Keeps as many bytes of each operation as `listed` says, and whatever the kept operations depend on.
    pub fn listed(operations: &'a [Operation], listed: impl FnMut(&Operation) -> Option<u64>) -> Self {
        let listed: Vec<_> = operations.iter().map(listed).collect();
        let mut is_kept: Vec<_> = listed.iter().map(Option::is_some).collect();
        let needed = add_dependencies(operations, &mut is_kept);
        let length = |place: usize| match operations[place].reach {
            Reach::Data { length, .. } if !needed[place] => listed[place].map(|listed| listed.min(length)),
            whole => is_kept[place].then(|| whole.length()),
        };
        Self { operations, lengths: (0..operations.len()).map(length).collect(), needed }
    }

    /// Draws the survivors. Any subset can survive. The likeliest are none, all, the first few and all but one, since real
    /// disks leave those most often and they expose the most bugs.
    pub fn draw(operations: &'a [Operation], dice: &mut Dice) -> Self {
        let (way, pivot) = (dice.below(8), dice.below(operations.len() as u64) as usize);
        let mut survives = |operation: &Operation| match way {
            0..3 => false,
            3 => true,
            4 => operation.number <= operations[pivot].number,
            5 => operation.number != operations[pivot].number,
            _ => dice.chance(1, 2),
        };
        let mut survivors = Self::listed(operations, |operation| survives(operation).then_some(u64::MAX));
        survivors.tear(dice);
        survivors
    }

    /// Often tears one of the kept writes, and most often the last. An append can end at any byte, since the file's length
    /// is stored apart from its bytes. Other writes end between two sectors.
    fn tear(&mut self, dice: &mut Dice) {
        let is_kept_data = |&place: &usize| {
            self.lengths[place].is_some()
                && !self.needed[place]
                && matches!(self.operations[place].reach, Reach::Data { .. })
        };
        let places: Vec<_> = (0..self.operations.len()).filter(is_kept_data).collect();
        let place = match dice.below(4) {
            0 => places.last(),
            1 => dice.pick(&places),
            _ => None,
        };
        let Some(&place) = place else { return };
        let Reach::Data { offset, length, appends, .. } = self.operations[place].reach else { return };
        let end = offset + dice.below(length);
        self.lengths[place] = Some(match appends {
            true if dice.chance(1, 4) => 0,
            true => end - offset,
            false => ((end + 1).next_multiple_of(SECTOR) - offset).min(length),
        });
    }

    /// Each way in which one of the kept writes could be torn.
    pub fn tears(&self) -> impl Iterator<Item = KeptWrite> {
        let places =
            (0..self.operations.len()).filter(|&place| self.lengths[place].is_some() && !self.needed[place]);
        places.flat_map(|place| {
            let Operation { id, reach, .. } = self.operations[place];
            let lengths = match reach {
                Reach::Data { length, appends: true, .. } => (0..length).step_by(1),
                Reach::Data { offset, length, .. } => {
                    (SECTOR - offset % SECTOR..length).step_by(SECTOR as usize)
                }
                _ => (0..0).step_by(1),
            };
            lengths.map(move |length| KeptWrite { id, length })
        })
    }

    fn kept(&self) -> impl Iterator<Item = (&Operation, u64)> {
        self.operations
            .iter()
            .zip(&self.lengths)
            .filter_map(|(operation, length)| Some((operation, (*length)?)))
    }

    /// The kept operations, as a schedule lists them.
    pub fn kept_writes(&self) -> Vec<KeptWrite> {
        self.kept().map(|(operation, length)| KeptWrite { id: operation.id, length }).collect()
    }

    pub fn update(&self) -> DiskUpdate {
        DiskUpdate::PowerLost(self.kept().map(|(operation, length)| (operation.number, length)).collect())
    }

    /// What a story calls the kept operations, and the lost ones. Consecutive writes to one file are told as one.
    pub fn names(&self) -> [Vec<String>; 2] {
        let fates: Vec<_> = self.operations.iter().zip(self.lengths.iter().copied()).collect();
        let is_untorn_data = |(operation, kept): &(&Operation, Option<u64>)| match operation.reach {
            Reach::Data { length, .. } => kept.is_none_or(|kept| kept == length),
            _ => false,
        };
        let runs = fates.chunk_by(|one, next| {
            is_untorn_data(one)
                && is_untorn_data(next)
                && (&one.0.name, one.1.is_some()) == (&next.0.name, next.1.is_some())
        });
        let mut names = [Vec::new(), Vec::new()];
        runs.for_each(|run| names[usize::from(run[0].1.is_none())].push(describe(run)));
        names
    }
}

/// Describes one operation, or several writes to one file that have the same fate.
fn describe(run: &[(&Operation, Option<u64>)]) -> String {
    let (Operation { name, reach, .. }, kept) = run[0];
    let Reach::Data { offset, length, .. } = *reach else { return name.clone() };
    let total: u64 = run.iter().map(|(operation, _)| operation.reach.length()).sum();
    let is_contiguous = run.iter().try_fold(offset, |end, (operation, _)| match operation.reach {
        Reach::Data { offset, length, .. } if offset == end => Some(end + length),
        _ => None,
    });
    match kept {
        Some(0) => format!("{name} ({length} bytes at {offset}, as zeros)"),
        Some(kept) if kept < length => format!("{name} (the first {kept} of {length} bytes at {offset})"),
        _ if is_contiguous.is_some() => format!("{name} ({total} bytes at {offset})"),
        _ => format!("{name} ({total} bytes in {} places)", run.len()),
    }
}
