//! The `report.json` that each release wrote still opens whole. No sample is ever replaced.

use seedbed_report::SweepRecord;
use serde_json::Value;

/// Whether `new` has all of `old`. Its objects may have further fields.
fn holds(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (_, Value::Object(old)) => {
            old.iter().all(|(name, old)| new.get(name).is_some_and(|new| holds(new, old)))
        }
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| holds(new, old))
        }
        _ => new == old,
    }
}

#[test]
fn a_released_record_is_read_whole() {
    for text in [
        include_str!("samples/report-3.json"),
        include_str!("samples/report-4.json"),
        include_str!("samples/report-5.json"),
        include_str!("samples/report-6.json"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("report.json"), text).unwrap();
        let read = serde_json::to_value(SweepRecord::read(folder.path()).unwrap()).unwrap();
        assert!(holds(&read, &serde_json::from_str(text).unwrap()), "{read}");
    }
}
