//! Sizes of the original schedules of some artifacts, under denser encodings.

use std::error::Error;
use std::path::PathBuf;

use seedbed_format::schedule::Decision;
use seedbed_format::{Trace, Which};
use seedbed_runner::{Build, Options, Runner};

fn main() -> Result<(), Box<dyn Error>> {
    println!("decisions\tpostcard\tzstd\tcolumns\twithout ids\tfile");
    for path in std::env::args_os().skip(1).map(PathBuf::from) {
        let trace = Trace::read(&path)?;
        let build = Build::beside(&path, &trace)?.ok_or("the build is not beside the file")?;
        let (attempt, _) = Runner::start(&build, Options::default())?.recorded(&trace, Which::Original)?;
        let schedule = attempt.choices.schedule().ok_or("not a failure")?;

        // Like values side by side compress best.
        let [mut ids, mut links, mut fates, mut steps] = [const { Vec::new() }; 4];
        for decision in &schedule.decisions {
            match decision {
                Decision::Datagram { id, from, to, fate } => {
                    ids.extend(id.0.to_le_bytes());
                    postcard::to_io(&(from, to), &mut links)?;
                    postcard::to_io(fate, &mut fates)?;
                }
                Decision::Step(step) => drop(postcard::to_io(step, &mut steps)?),
            }
        }
        let packed = |bytes: &[u8]| zstd::bulk::compress(bytes, 19).map(|packed| packed.len());
        let rest = packed(&links)? + packed(&fates)? + packed(&steps)?;
        let (count, plain) = (schedule.decisions.len(), postcard::to_stdvec(schedule)?);
        let (zstd, columns, file) = (packed(&plain)?, rest + packed(&ids)?, trace.encode().len());
        println!("{count}\t{}\t{zstd}\t{columns}\t{rest}\t{file}", plain.len());
    }
    Ok(())
}
