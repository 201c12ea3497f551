//! A disk and its log, joined as the world joins them.

use super::obsolete::RECENT;
use super::*;
use crate::dice::Dice;
use crate::effects::{Effect, Effects};
use seedbed_format::{EventId, VirtualTime};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ROOT: InodeId = InodeId::ROOT;

#[derive(Default)]
struct Machine {
    disk: Disk,
    log: DiskLog,
}

fn entry(directory: InodeId, name: &str) -> Entry {
    Entry { directory, name: name.into() }
}

impl Machine {
    /// Makes changes as one turn, and logs them.
    fn turn<R>(&mut self, change: impl FnOnce(&mut Files<'_>) -> R) -> R {
        let mut effects = Effects::default();
        let result = change(&mut self.disk.files(&mut effects, VirtualTime::ZERO, Duration::ZERO));
        self.apply(effects);
        result
    }

    fn apply(&mut self, effects: Effects) {
        for effect in effects.list {
            let Effect::Write { name, reach, needs } = effect else {
                unreachable!("the tests sync directly")
            };
            let written_back =
                self.log.push(EventId(0), effects.bytes.text(name).into(), reach, effects.bytes.get(needs));
            written_back.into_iter().for_each(|update| self.disk.update(update));
        }
    }

    fn create(&mut self, name: &str, bytes: &[u8]) -> InodeId {
        self.turn(|files| {
            let file = files.create(Content::File(Pages::default()), 0o600, ROOT);
            files.link(entry(ROOT, name), file);
            files.write(file, 0, bytes);
            file
        })
    }

    /// Says whether the sync succeeded.
    fn sync_at(&mut self, inode: InodeId, now: u64) -> bool {
        self.sync_scope(SyncScope::Inode(inode), now)
    }

    fn sync_scope(&mut self, scope: SyncScope, now: u64) -> bool {
        self.log.start_sync(EventId(0), EventId(0), 0, scope, scope != SyncScope::Disk);
        let finished = self.log.finish_sync(EventId(0), VirtualTime(now)).unwrap();
        self.disk.update(finished.update);
        !finished.has_failed
    }

    fn sync(&mut self, inode: InodeId) {
        assert!(self.sync_at(inode, u64::MAX));
    }

    fn lose_power(&mut self, seed: u64) {
        self.disk.update(Survivors::draw(&self.log.take_unsynced(), &mut Dice::new(seed, "crash")).update());
        self.log.clear();
    }
}

/// Everything that these files may hold after `story` and a loss of power.
fn outcomes<const N: usize>(
    names: [&str; N],
    story: impl Fn(&mut Machine),
) -> BTreeSet<[Option<Vec<u8>>; N]> {
    let outcome = |seed| {
        let mut machine = Machine::default();
        story(&mut machine);
        machine.lose_power(seed);
        names.map(|name| machine.disk.visible.read_file(name))
    };
    (0..2000).map(outcome).collect()
}

fn some(text: &str) -> Option<Vec<u8>> {
    Some(text.into())
}

fn durable_file(machine: &mut Machine, name: &str, bytes: &[u8]) -> InodeId {
    let file = machine.create(name, bytes);
    machine.sync(file);
    machine.sync(ROOT);
    file
}

#[test]
fn a_file_needs_a_sync_of_its_own_and_one_of_its_directory() {
    let only_the_file = outcomes(["a"], |machine| {
        let file = machine.create("a", b"x");
        machine.sync(file);
    });
    assert_eq!(only_the_file, [[None], [some("x")]].into());
    let only_the_directory = outcomes(["a"], |machine| {
        machine.create("a", b"xy");
        machine.sync(ROOT);
    });
    assert_eq!(only_the_directory, [[some("")], [some("\0\0")], [some("x")], [some("xy")]].into());
    assert_eq!(outcomes(["a"], |machine| _ = durable_file(machine, "a", b"x")), [[some("x")]].into());
}

#[test]
fn a_rename_is_kept_whole_or_not_at_all() {
    let seen = outcomes(["a", "b"], |machine| {
        durable_file(machine, "a", b"old");
        durable_file(machine, "b", b"new");
        machine.turn(|files| files.rename(entry(ROOT, "b"), entry(ROOT, "a"), false));
    });
    assert_eq!(seen, [[some("old"), some("new")], [some("new"), None]].into());
}

#[test]
fn a_name_is_not_reused_before_its_file_has_left() {
    let seen = outcomes(["log", "old"], |machine| {
        durable_file(machine, "log", b"x");
        machine.turn(|files| files.rename(entry(ROOT, "log"), entry(ROOT, "old"), false));
        machine.create("log", b"");
    });
    assert_eq!(seen, [[some("x"), None], [None, some("x")], [some(""), some("x")]].into());
}

#[test]
fn an_overwrite_keeps_any_of_its_pages_and_tears_only_between_sectors() {
    let seen = outcomes(["a"], |machine| {
        let file = durable_file(machine, "a", &[0; 8192]);
        machine.turn(|files| files.write(file, 0, &[1; 8192]));
    });
    let sectors = |[bytes]: &[Option<Vec<u8>>; 1]| -> Vec<u8> {
        let sectors = bytes.as_ref().unwrap().chunks(512);
        sectors
            .inspect(|sector| assert!(sector.iter().all(|byte| *byte == sector[0])))
            .map(|it| it[0])
            .collect()
    };
    let seen: BTreeSet<_> = seen.iter().map(sectors).collect();
    assert!(seen.contains(&[[0; 8], [1; 8]].concat()) && seen.contains(&[&[1; 11][..], &[0; 5]].concat()));
}

#[test]
fn a_kill_leaves_writes_visible_and_unsynced_except_those_that_never_happened() {
    let seen = outcomes(["a"], |machine| {
        let file = durable_file(machine, "a", b"0");
        machine.turn(|files| files.write(file, 0, b"1"));
        machine.disk.files(&mut Effects::default(), VirtualTime::ZERO, Duration::ZERO).write(file, 0, b"2");
        machine.disk.update(machine.log.end_process());
        assert_eq!(machine.disk.visible.read_file("a"), some("1"));
    });
    assert_eq!(seen, [[some("0")], [some("1")]].into());
}

#[test]
fn a_second_sync_does_not_save_what_a_failed_one_gave_up() {
    let seen = outcomes(["a"], |machine| {
        let file = durable_file(machine, "a", b"0");
        machine.turn(|files| files.write(file, 0, b"1"));
        machine.log.fail_syncs_until(VirtualTime(5));
        assert!(!machine.sync_at(file, 4) && machine.sync_at(file, 5));
        assert_eq!(machine.disk.visible.read_file("a"), some("1"));
    });
    assert_eq!(seen, [[some("0")]].into());
}

#[test]
fn a_full_disk_takes_only_writes_that_need_no_space() {
    let mut machine = Machine::default();
    let file = machine.create("a", b"x");
    machine.turn(|files| files.set(file, Attribute::Reserved(0, 2 * PAGE))).unwrap();
    machine.disk.update(DiskUpdate::FullUntil(VirtualTime(1)));
    machine.turn(|files| {
        assert_eq!(files.write(file, 1, &[1; 3 * PAGE as usize]), 2 * PAGE - 1);
        assert!(files.set(file, Attribute::Reserved(0, 3 * PAGE)).is_err());
        files.set(file, Attribute::Length(0)).unwrap();
        assert_eq!(files.write(file, 0, b"x"), 0);
    });
}

#[test]
fn a_node_that_never_syncs_does_not_grow_its_disk() {
    let mut machine = Machine::default();
    for _ in 0..5 * RECENT {
        let file = machine.create("scratch", b"x");
        machine.turn(|files| {
            files.unlink(entry(ROOT, "scratch"));
            files.release(file);
        });
    }
    let Disk { unsynced, durable, released, .. } = &machine.disk;
    let sizes = [machine.log.count(), unsynced.len(), durable.inodes.len(), released.len()];
    assert!(sizes.iter().all(|&size| size < 2 * RECENT), "{sizes:?}");
}

/// Rewrites a file, replaces another through a temporary one, and writes a value, all with the same bytes each time.
fn rewrite(machine: &mut Machine, file: InodeId) {
    machine.turn(|files| {
        files.set(file, Attribute::Length(0)).unwrap();
        files.write(file, 0, b"new");
    });
    machine.create("temporary", b"new");
    machine.turn(|files| {
        let replaced = files.find(ROOT, b"replaced").unwrap();
        files.rename(entry(ROOT, "temporary"), entry(ROOT, "replaced"), false);
        files.release(replaced);
    });
}

#[test]
fn a_crash_can_lose_whatever_is_unsynced_however_much_came_later() {
    let mut machine = Machine::default();
    let [file, _] = ["rewritten", "replaced"].map(|name| durable_file(&mut machine, name, b"old"));
    machine.create("key", b"x");
    (0..5 * RECENT).for_each(|_| rewrite(&mut machine, file));
    let sizes = [machine.log.count(), machine.disk.durable.inodes.len()];
    assert!(sizes.iter().all(|&size| size < 3 * RECENT), "{sizes:?}");
    machine.disk.update(Survivors::listed(&machine.log.take_unsynced(), |_| None).update());
    let left = ["key", "rewritten", "replaced"].map(|name| machine.disk.visible.read_file(name));
    assert_eq!(left, [None, some("old"), some("old")]);
}

#[test]
fn a_sync_keeps_what_was_visible_whatever_was_pruned_or_synced_in_part() {
    for seed in 0..12 {
        let (mut machine, mut dice) = (Machine::default(), Dice::new(seed, "writes"));
        let file = durable_file(&mut machine, "a", b"");
        for step in 0..3 * RECENT {
            let offset = dice.below(12) * 1500;
            // The odd seeds sync so seldom that the log is pruned.
            match dice.below(if seed % 2 == 0 { 20 } else { 5000 }) {
                0 => {
                    assert!(machine.sync_scope(SyncScope::Bytes { file, start: offset, end: offset + 1 }, 0))
                }
                choice if choice % 19 == 1 => {
                    machine.turn(|files| files.set(file, Attribute::Length(offset))).unwrap()
                }
                _ => {
                    _ = machine
                        .turn(|files| files.write(file, offset, &vec![step as u8; dice.below(3000) as usize]))
                }
            }
        }
        let visible = machine.disk.visible.read_file("a");
        machine.sync(file);
        machine.lose_power(seed);
        assert!(machine.disk.visible.read_file("a") == visible, "seed {seed}");
    }
}

#[test]
fn a_sector_never_has_a_later_write_without_an_earlier_one() {
    let seen = outcomes(["log"], |machine| {
        let file = durable_file(machine, "log", b"");
        (0..3).for_each(|record| _ = machine.turn(|files| files.write(file, 2 * record, b"xy")));
    });
    let has_hole = |log: &[u8]| log.windows(2).any(|pair| pair[0] == 0 && pair[1] != 0);
    assert!(seen.len() > 6 && !seen.iter().any(|[log]| has_hole(log.as_ref().unwrap())), "{seen:?}");
}

/// Makes, moves or removes a random name, if that makes sense. It never removes the file `precious`.
fn change_a_name(files: &mut Files<'_>, directories: &mut Vec<InodeId>, precious: InodeId, dice: &mut Dice) {
    directories.retain(|&directory| files.contains(directory));
    let [from, to] =
        [(); 2].map(|()| entry(*dice.pick(directories).unwrap(), dice.pick(&["a", "b", "c"]).unwrap()));
    let [source, target] = [&from, &to].map(|entry| files.find(entry.directory, &entry.name));
    let holds = |inode, directory| {
        [files.path(directory), b"/".into()].concat().starts_with(&[files.path(inode), b"/".into()].concat())
    };
    match (source, target) {
        (None, _) => {
            directories.push(files.create(Content::Directory(BTreeMap::new()), 0o700, from.directory));
            files.link(from, *directories.last().unwrap());
        }
        (Some(inode), None) if !holds(inode, to.directory) => files.rename(from, to, false),
        (Some(inode), _) if inode != precious && files[inode].entries().unwrap().is_empty() => {
            files.unlink(from);
            files.release(inode);
        }
        _ => {}
    }
}

#[test]
fn no_crash_amid_moves_loses_or_doubles_a_durable_file() {
    for seed in 0..500 {
        let (mut machine, mut dice, mut directories) =
            (Machine::default(), Dice::new(seed, "moves"), vec![ROOT]);
        let precious = durable_file(&mut machine, "a", b"x");
        for _ in 0..40 {
            machine.turn(|files| change_a_name(files, &mut directories, precious, &mut dice));
            if dice.chance(1, 4) {
                machine.sync(*dice.pick(&directories).unwrap());
            }
        }
        machine.lose_power(seed);
        assert_eq!(machine.disk.visible.file_paths().len(), 1, "seed {seed}");
    }
}

/// Makes, links, moves, exchanges or removes a file under one of a few names. Each new file holds `mark`.
fn churn(files: &mut Files<'_>, mark: u32, dice: &mut Dice) {
    let [from, to] = [(); 2].map(|()| entry(ROOT, dice.pick(&["a", "b", "c"]).unwrap()));
    let [source, target] = [&from, &to].map(|entry| files.find(ROOT, &entry.name));
    match (source, target, dice.below(12)) {
        (None, ..) => {
            let file = files.create(Content::File(Pages::default()), 0o600, ROOT);
            files.link(from, file);
            files.write(file, 0, &mark.to_le_bytes());
        }
        (Some(file), None, 0) => files.link(to, file),
        (Some(_), _, choice @ 0..7) if source != target => {
            files.rename(from, to, choice == 0 && target.is_some())
        }
        _ => files.unlink(from),
    }
    [source, target].into_iter().flatten().for_each(|file| files.release(file));
}

#[test]
fn forgetting_files_that_came_and_went_changes_neither_a_sync_nor_a_total_loss() {
    for seed in 0..20 {
        let (mut machine, mut dice) = (Machine::default(), Dice::new(seed, "churn"));
        let read = |machine: &Machine| ["a", "b", "c"].map(|name| machine.disk.visible.read_file(name));
        ["a", "b"].into_iter().for_each(|name| _ = durable_file(&mut machine, name, name.as_bytes()));
        let before = read(&machine);
        for mark in 0..RECENT as u32 + dice.below(2000) as u32 {
            machine.turn(|files| churn(files, mark, &mut dice));
        }
        let expected = if seed % 2 == 0 { before } else { read(&machine) };
        assert!(seed % 2 == 0 || machine.sync_scope(SyncScope::Disk, 0));
        machine.disk.update(Survivors::listed(&machine.log.take_unsynced(), |_| None).update());
        assert_eq!(read(&machine), expected, "seed {seed}");
    }
}

#[test]
fn a_synced_removal_holds_although_the_file_was_made_under_a_name_that_was_never_synced() {
    for is_moved_first in [false, true] {
        let mut machine = Machine::default();
        let drafts = machine.turn(|files| {
            let drafts = files.create(Content::Directory(Default::default()), 0o700, ROOT);
            files.link(entry(ROOT, "drafts"), drafts);
            drafts
        });
        machine.turn(|files| {
            let file = files.create(Content::File(Pages::default()), 0o600, drafts);
            files.link(entry(drafts, "draft"), file);
            files.link(entry(ROOT, "message"), file);
            files.unlink(entry(drafts, "draft"));
        });
        machine.sync(ROOT);
        machine.turn(|files| {
            if is_moved_first {
                files.rename(entry(ROOT, "message"), entry(ROOT, "read"), false);
            }
            files.unlink(entry(ROOT, if is_moved_first { "read" } else { "message" }));
        });
        let log = machine.create("log", b"");
        (0..3 * RECENT).for_each(|_| _ = machine.turn(|files| files.write(log, 0, b"x")));
        machine.sync(ROOT);
        machine.disk.update(Survivors::listed(&machine.log.take_unsynced(), |_| None).update());
        assert_eq!(["message", "read"].map(|name| machine.disk.visible.read_file(name)), [None, None]);
    }
}

#[test]
fn syncing_one_file_takes_no_time_for_the_writes_to_another() {
    let mut machine = Machine::default();
    let [log, store] = ["log", "store"].map(|name| durable_file(&mut machine, name, b""));
    for round in 0..200_000 {
        machine.turn(|files| [log, store].map(|file| files.write(file, round, b"x")));
        machine.sync(store);
    }
    assert_eq!(machine.log.count(), 200_000);
}

fn directory(machine: &mut Machine, parent: InodeId, name: &str) -> InodeId {
    machine.turn(|files| {
        let directory = files.create(Content::Directory(BTreeMap::new()), 0o700, parent);
        files.link(entry(parent, name), directory);
        directory
    })
}

#[test]
fn a_synced_move_saves_no_name_in_an_unrelated_directory() {
    for moves_directory in [false, true] {
        let seen = outcomes(["key", "snapshot/state", "db/peers"], |machine| {
            let draft = directory(machine, ROOT, "draft");
            durable_file(machine, "state", b"x");
            machine.turn(|files| files.rename(entry(ROOT, "state"), entry(draft, "state"), false));
            let peers = durable_file(machine, "peers", b"x");
            machine.turn(|files| files.rename(entry(ROOT, "draft"), entry(ROOT, "snapshot"), false));
            let staging = directory(machine, ROOT, "staging");
            machine.create("key", b"");
            let db = directory(machine, ROOT, "db");
            match moves_directory {
                true => _ = directory(machine, staging, "peers"),
                false => machine.turn(|files| files.link(entry(staging, "peers"), peers)),
            }
            machine.turn(|files| files.rename(entry(staging, "peers"), entry(db, "peers"), false));
            machine.sync(db);
        });
        assert_eq!(seen.len(), 4, "{seen:?}");
        assert!(seen.iter().all(|[.., peers]| peers.is_some() != moves_directory));
    }
}

#[test]
fn a_kill_takes_back_exactly_the_rest_of_the_turn_whatever_syncs_have_failed() {
    for seed in 0..300 {
        let (mut machine, mut dice) = (Machine::default(), Dice::new(seed, "failures"));
        let both = ["a", "b"].map(|name| durable_file(&mut machine, name, b"old"));
        machine.log.fail_syncs_until(VirtualTime(1));
        let change = |files: &mut Files<'_>, dice: &mut Dice| {
            let (file, offset) = (*dice.pick(&both).unwrap(), dice.below(6000));
            match dice.below(4) {
                0 => files.set(file, Attribute::Length(offset)).unwrap(),
                _ => _ = files.write(file, offset, &[1 + dice.below(200) as u8; 2000]),
            }
        };
        let read = |machine: &Machine| ["a", "b"].map(|name| machine.disk.visible.read_file(name));
        for _ in 0..20 {
            machine.turn(|files| change(files, &mut dice));
            let (before, is_killed) = (read(&machine), dice.chance(1, 3));
            if is_killed {
                change(
                    &mut machine.disk.files(&mut Effects::default(), VirtualTime::ZERO, Duration::ZERO),
                    &mut dice,
                );
            }
            if dice.chance(1, 2) {
                machine.sync_at(*dice.pick(&both).unwrap(), dice.below(2));
            }
            if is_killed {
                machine.disk.update(machine.log.end_process());
            }
            assert!(read(&machine) == before, "seed {seed}");
        }
    }
}

#[test]
fn the_rest_of_a_paused_turn_comes_after_a_file_of_the_scenario() {
    let mut machine = Machine::default();
    let state = durable_file(&mut machine, "state", b"old");
    let mut rest = Effects::default();
    let mut files = machine.disk.files(&mut rest, VirtualTime::ZERO, Duration::ZERO);
    files.set(state, Attribute::Length(0)).unwrap();
    files.write(state, 0, b"node's");
    let db = files.create(Content::Directory(BTreeMap::new()), 0o700, ROOT);
    files.link(entry(ROOT, "db"), db);
    let own = files.create(Content::File(Pages::default()), 0o600, db);
    files.link(entry(db, "own"), own);
    for path in ["state", "db/given"] {
        machine.disk.update(machine.log.flush());
        machine.disk.update(DiskUpdate::Installed(path.into(), b"scenario's".into(), super::DATE));
    }
    let read = |disk: &Disk| ["state", "db/given", "db/own"].map(|name| disk.visible.read_file(name));

    let mut crashed = machine.disk.clone();
    crashed.update(DiskUpdate::PowerLost(Vec::new()));
    assert_eq!(read(&crashed), [some("scenario's"), some("scenario's"), None]);

    machine.apply(rest);
    assert_eq!(read(&machine.disk), [some("node's"), some("scenario's"), some("")]);
    assert!(machine.sync_scope(SyncScope::Disk, 0));
    machine.lose_power(0);
    assert_eq!(read(&machine.disk), [some("node's"), some("scenario's"), some("")]);
}

#[test]
fn no_crash_leaves_a_durable_directory_out_of_reach_or_inside_itself() {
    for seed in 0..3000 {
        let (mut machine, mut dice) = (Machine::default(), Dice::new(seed, "nesting"));
        let mut all = Vec::from(["a", "b", "c", "d"].map(|name| directory(&mut machine, ROOT, name)));
        machine.sync(ROOT);
        for step in 0..12 {
            let (moved, name) = (*dice.pick(&all).unwrap(), step.to_string());
            let other = if dice.chance(1, 4) { ROOT } else { *dice.pick(&all).unwrap() };
            match dice.below(8) {
                0 => all.push(directory(&mut machine, other, &name)),
                1 => machine.sync(other),
                choice => machine.turn(|files| {
                    let holds = |outer, inner| files.upwards_from(inner).any(|above| above == outer);
                    let place =
                        |inode| Entry { directory: files[inode].parent, name: files[inode].name.clone() };
                    let exchanges = choice == 2 && !holds(other, moved);
                    let (from, to) =
                        (place(moved), if exchanges { place(other) } else { entry(other, &name) });
                    if !holds(moved, other) {
                        files.rename(from, to, exchanges);
                    }
                }),
            }
        }
        machine.lose_power(seed);
        assert!(all[..4].iter().all(|&durable| machine.disk.visible.contains(durable)), "seed {seed}");
    }
}

#[test]
fn a_loss_of_power_restores_only_those_files_of_an_image_that_were_in_memory() {
    let mut machine = Machine::default();
    let boot = |machine: &mut Machine| {
        let files = &mut ["/job", "/run/secrets/key"]
            .into_iter()
            .map(|path| (path, super::Packed::File(b"x", 0o755)));
        machine
            .turn(|disk| {
                disk.install_image(Image { name: "image", modified: Duration::ZERO, files }, "/node")
            })
            .unwrap();
    };
    boot(&mut machine);
    machine.turn(|files| files.unlink(entry(ROOT, "job")));
    machine.sync(ROOT);
    machine.lose_power(0);
    boot(&mut machine);
    assert_eq!(
        ["job", "run/secrets/key"].map(|path| machine.disk.visible.read_file(path)),
        [None, some("x")]
    );
}

#[test]
fn a_file_stays_in_its_file_system_when_a_former_directory_is_gone() {
    let mut machine = Machine::default();
    let run = machine.turn(|files| files.find(ROOT, b"run").unwrap());
    let staging = directory(&mut machine, run, "staging");
    machine.turn(|files| {
        let file = files.create(Content::File(Pages::default()), 0o600, run);
        [run, staging].into_iter().for_each(|directory| files.link(entry(directory, "file"), file));
        files.unlink(entry(staging, "file"));
        files.unlink(entry(run, "staging"));
        files.release(staging);
        assert_eq!(files.file_system_of(file), run);
    });
}
