//! The bytes of what the ledger stores.
//!
//! A record is stored with its fields' names, so it can gain variants, and fields that have
//! `#[serde(default)]`. Data format 1 stored records by position. Those bytes are never rewritten: they are read
//! through the frozen types in `v1` whenever they are met, so an upgrade has no step that a crash could cut short.
//! Numbers, bytes and Raft's own types are still stored by position.
//!
//! Coordinators apply one log entry at different times, and so perhaps with different releases. A stored command
//! must therefore keep its meaning for good, so each log entry says in which format it was written, and is applied
//! by that format's rules. For the same reason two coordinators can hold one row in different formats, so no answer
//! may depend on a row's bytes.

pub(super) mod storable;
mod v1;

use bytes::Bytes;
use seedbed_format::encoding::tagged;
use serde::{Deserialize, Serialize};

pub use self::v1::row_length;
use super::command::Command;
use super::record::Position;
use super::store_error::StoreError;
pub use storable::Storable;
use storable::{TAGGED, unreadable};

/// Raised whenever an older release could misread the rows or commands. Every older format still opens.
pub const FORMAT: u32 = 7;

/// The commands of a log entry since format 3. Format 2 stored a bare list, so its reader refuses this.
#[derive(Serialize, Deserialize)]
struct Write<C> {
    format: u32,
    commands: C,
}

/// A sweep's verdicts repeat each other's names, so an entry of this many commands is compressed, since format 4.
const COMPRESSED_COMMANDS_MIN: usize = 8;
const COMPRESSION_LEVEL: i32 = -1;

/// Since format 7, a log entry may begin with this and a position. MessagePack and zstd never begin with its last byte.
const SAVED: &[u8] = &[0x80, 0x00, 0xc1];

/// Puts the position of a committed write before encoded commands, where it can be read without decoding them.
pub fn after_saved(saved: Position, commands: &[u8]) -> Bytes {
    [SAVED, &saved.index.to_le_bytes(), &saved.incarnation.to_le_bytes(), commands].concat().into()
}

/// Undoes [`after_saved`].
pub fn split_saved(encoded: &[u8]) -> (Option<Position>, &[u8]) {
    let split = || {
        let (index, rest) = encoded.strip_prefix(SAVED)?.split_first_chunk()?;
        let (incarnation, commands) = rest.split_first_chunk()?;
        let [index, incarnation] = [*index, *incarnation].map(u64::from_le_bytes);
        Some((Some(Position { index, incarnation }), commands))
    };
    split().unwrap_or((None, encoded))
}

/// The size of a log entry's commands, or what it would be if they were not compressed.
pub fn commands_size(encoded: &[u8]) -> usize {
    let (_, encoded) = split_saved(encoded);
    let content =
        encoded.strip_prefix(TAGGED).and_then(|it| zstd::zstd_safe::get_frame_content_size(it).ok()?);
    content.map_or(encoded.len(), |bytes| TAGGED.len() + bytes as usize)
}

impl Storable for Vec<Command> {
    fn encode(&self) -> Bytes {
        let write = tagged::encode(&Write { format: FORMAT, commands: self });
        if self.len() < COMPRESSED_COMMANDS_MIN {
            return [TAGGED, &write].concat().into();
        }
        let frame =
            zstd::bulk::compress(&write, COMPRESSION_LEVEL).expect("compressing in memory cannot fail");
        [TAGGED, &frame].concat().into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        let (_, bytes) = split_saved(bytes);
        let write = match bytes.strip_prefix(TAGGED) {
            None => v1::commands(bytes).map(|commands| Write { format: 1, commands }),
            // This is how MessagePack begins a small map.
            Some(write @ [0x80..=0x8f, ..]) => tagged::decode(write),
            // And this is how zstd begins a frame.
            Some(frame @ [0x28, ..]) => {
                let write = zstd::bulk::decompress(frame, commands_size(bytes));
                tagged::decode(&write.map_err(unreadable)?)
            }
            Some(list) => tagged::decode(list).map(|commands| Write { format: 2, commands }),
        };
        let Write { format, commands } = write.map_err(unreadable)?;
        match format {
            FORMAT => Ok(commands),
            ..FORMAT => Ok(commands.into_iter().map(|it| Command::OfFormat(format, it.into())).collect()),
            _ => Err(StoreError::Failed(format!("the log has data format {format}, from a later release"))),
        }
    }
}

#[test]
fn a_record_gains_fields_and_variants_and_a_bad_one_is_an_error() {
    use super::record::SweepId;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    enum Later {
        Postpone,
        Cancel(SweepId),
    }
    let later = |command| [TAGGED, &tagged::encode(&Write { format: FORMAT, commands: [command] })].concat();

    let known = Vec::<Command>::decode(&later(Later::Cancel(SweepId(7)))).unwrap();
    assert!(matches!(known[..], [Command::Cancel(SweepId(7))]));
    let unknown = Vec::<Command>::decode(&later(Later::Postpone)).unwrap_err();
    assert!(unknown.to_string().contains("Postpone"), "{unknown}");

    let fields = std::collections::BTreeMap::from([("added_later", 1), ("holders", 2), ("bytes", 3)]);
    let file = super::machine::schema::FileRow::decode(&[TAGGED, &tagged::encode(&fields)].concat()).unwrap();
    assert_eq!((file.holders, file.bytes), (2, 3));
}

#[test]
fn a_log_entry_keeps_the_rules_of_its_format_and_no_earlier_reader_takes_it() {
    let commands = vec![Command::Cancel(super::record::SweepId(7))];
    let of_format_2 = Vec::<Command>::decode(&[TAGGED, &tagged::encode(&commands)].concat()).unwrap();
    assert!(matches!(&of_format_2[..], [Command::OfFormat(2, it)] if matches!(**it, Command::Cancel(_))));

    assert!(tagged::decode::<Vec<Command>>(&commands.encode()[TAGGED.len()..]).is_err());
    let later = [TAGGED, &tagged::encode(&Write { format: FORMAT + 1, commands })].concat();
    assert!(Vec::<Command>::decode(&later).unwrap_err().to_string().contains("later release"));
}

#[test]
fn many_commands_are_compressed_and_still_count_at_their_full_size() {
    for count in [0, 1, COMPRESSED_COMMANDS_MIN - 1, COMPRESSED_COMMANDS_MIN, 1000] {
        let commands = Vec::from_iter((0..count as u64).map(super::tests::pass));
        let plain =
            |commands: &[Command]| [TAGGED, &tagged::encode(&Write { format: FORMAT, commands })].concat();
        let (encoded, full) = (commands.encode(), plain(&commands));

        assert_eq!(encoded.len() < full.len(), count >= COMPRESSED_COMMANDS_MIN);
        assert_eq!(commands_size(&encoded), full.len());
        assert_eq!(plain(&Vec::<Command>::decode(&encoded).unwrap()), full);
        assert!(Vec::<Command>::decode(&encoded[..encoded.len() - 1]).is_err());
    }
}

#[test]
fn started_jobs_are_read_by_name_from_format_3_and_by_position_since() {
    use super::record::{RunningJobs, SweepId};
    use crate::protocol::work::Job;

    #[derive(Serialize)]
    enum Earlier {
        Running(RunningJobs),
    }
    let jobs = RunningJobs {
        worker: "w".into(),
        id: 1,
        jobs: vec![Job::run(SweepId(2), 3), Job::audit(SweepId(4), 5)],
    };
    let old =
        [TAGGED, &tagged::encode(&Write { format: 3, commands: [Earlier::Running(jobs.clone())] })].concat();

    let [Command::OfFormat(3, old)] = &Vec::<Command>::decode(&old).unwrap()[..] else {
        panic!("its format is lost")
    };
    assert!(matches!(&**old, Command::RunningByName(read) if *read == jobs));
    let new = Vec::<Command>::decode(&vec![Command::Running(jobs.clone())].encode()).unwrap();
    assert!(matches!(&new[..], [Command::Running(read)] if *read == jobs));
}

#[test]
fn the_protocols_and_the_data_format_rise_with_the_version_of_the_files_that_they_carry() {
    use crate::wire::Service::*;

    // The version of traces and artifacts, the data format, and the protocols. Add a row in which all of them are higher.
    let releases = [[6, 6, 7], [7, 7, 8]];
    assert!(releases.windows(2).all(|pair| pair[0].iter().zip(pair[1]).all(|(&old, new)| old < new)));
    let [files, data, protocols] = *releases.last().unwrap();
    let readable = seedbed_format::DecodeError::Version(0).to_string();
    assert!(readable.contains(&format!(" to {files};")), "{readable}");
    assert!(FORMAT >= data);
    for service in [Peer, Work, Sweeps, Forward, Forwarded] {
        let (_, number) = str::from_utf8(service.protocol()).unwrap().split_once('/').unwrap();
        assert!(number.parse::<u32>().unwrap() >= protocols, "{service:?}");
    }
}
