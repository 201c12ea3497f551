//! Builds and large traces: files that arrive in chunks and are named by their digest.
//!
//! Chunks pass through the log like everything else, so a file is as durable as the verdict that refers to it and
//! needs no rejoin rule of its own. A file is kept while a sweep, a verdict or a joined file refers to it. An unreferenced file
//! expires.

use std::time::Duration;

use bytes::Bytes;
use seedbed_format::Digest;

use super::StateMachine;
use super::schema::{self, FileRow};
use super::view::QueryError;
use crate::ledger::command::{CHUNK_BYTES, CommandEffect, FILE_BYTES_MAX, Refusal};

/// How long an unreferenced file waits for the command that will refer to it.
pub(super) const GRACE: Duration = Duration::from_secs(3600);

impl StateMachine<'_> {
    pub(super) fn put_chunk(
        &mut self,
        file: Digest,
        index: u32,
        bytes: &Bytes,
    ) -> Result<CommandEffect, QueryError> {
        if bytes.len() > CHUNK_BYTES {
            return Err(Refusal::TooLarge { what: "a chunk".into(), limit: CHUNK_BYTES as u64 }.into());
        }
        check_size(u64::from(index) * CHUNK_BYTES as u64 + bytes.len() as u64)?;
        if self.is_sealed_already(file)? {
            return Ok(CommandEffect::Repeat);
        }
        self.changes.put(schema::chunks(file).at(index.into()), bytes);
        self.expire_after(file, GRACE);
        Ok(CommandEffect::New)
    }

    pub(super) fn seal_file(&mut self, file: Digest, bytes: u64) -> Result<CommandEffect, QueryError> {
        check_size(bytes)?;
        if self.is_sealed_already(file)? {
            return Ok(CommandEffect::Repeat);
        }
        let mut hasher = blake3::Hasher::new();
        for (start, index) in (0..bytes).step_by(CHUNK_BYTES).zip(0u32..) {
            let chunk = self.rows().row(&schema::chunks(file).at(index.into()))?;
            let chunk = chunk.ok_or(Refusal::MissingChunk { file, index })?;
            if chunk.len() as u64 != (bytes - start).min(CHUNK_BYTES as u64) {
                return Err(Refusal::WrongContents(file).into());
            }
            hasher.update(&chunk);
        }
        if Digest::from(hasher.finalize()) != file {
            return Err(Refusal::WrongContents(file).into());
        }
        self.changes.put(schema::file(file), &FileRow { bytes, holders: 0, is_joined: false });
        self.expire_after(file, GRACE);
        Ok(CommandEffect::New)
    }

    pub(super) fn join_file(&mut self, file: Digest, parts: &[Digest]) -> Result<CommandEffect, QueryError> {
        if self.is_sealed_already(file)? {
            return Ok(CommandEffect::Repeat);
        }
        let (mut ends, mut bytes) = (Vec::new(), 0);
        for &part in parts {
            let row = self.view().sealed(part)?;
            if row.is_joined || row.bytes == 0 {
                return Err(Refusal::WrongContents(file).into());
            }
            bytes += row.bytes;
            ends.push(bytes);
        }
        check_size(bytes)?;
        let mut hasher = blake3::Hasher::new();
        for &part in parts {
            hasher.update(&self.view().file(part)?);
        }
        if Digest::from(hasher.finalize()) != file {
            return Err(Refusal::WrongContents(file).into());
        }
        for (part, end) in parts.iter().zip(ends) {
            self.hold_file(*part)?;
            self.changes.put(schema::parts(file).at(end), part);
        }
        self.changes.put(schema::file(file), &FileRow { bytes, holders: 0, is_joined: true });
        self.expire_after(file, GRACE);
        Ok(CommandEffect::New)
    }

    /// Lets go of the parts of a file that is being removed, and returns whether it had any.
    pub(super) fn release_parts(&mut self, file: Digest) -> Result<bool, QueryError> {
        let parts = self.rows().rows_from(schema::parts(file), 0).collect::<Result<Vec<_>, _>>()?;
        for &(end, part) in &parts {
            self.changes.remove(&schema::parts(file).at(end).bytes);
            self.release_file(part, Duration::ZERO)?;
        }
        Ok(!parts.is_empty())
    }

    /// Whether the file is sealed. If it is, its expiry is postponed, because the uploader will soon refer to it.
    fn is_sealed_already(&mut self, file: Digest) -> Result<bool, QueryError> {
        let row = self.rows().row(&schema::file(file))?;
        if matches!(row, Some(FileRow { holders: 0, .. })) {
            self.expire_after(file, GRACE);
        }
        Ok(row.is_some())
    }

    pub(super) fn hold_file(&mut self, file: Digest) -> Result<(), QueryError> {
        let mut row = self.view().sealed(file)?;
        row.holders += 1;
        self.changes.put(schema::file(file), &row);
        self.changes.remove(&schema::unreferenced().with(&file.0).bytes);
        Ok(())
    }

    /// Undoes one [`hold_file`](Self::hold_file). After the last, the file expires in `grace`.
    pub(super) fn release_file(&mut self, file: Digest, grace: Duration) -> Result<(), QueryError> {
        let mut row = self.rows().required(&schema::file(file))?;
        row.holders -= 1;
        self.changes.put(schema::file(file), &row);
        if row.holders == 0 {
            self.expire_after(file, grace);
        }
        Ok(())
    }

    pub(super) fn hasten_expiry(&mut self, grace: Duration) -> Result<CommandEffect, QueryError> {
        for (_, (file, expiry)) in
            self.rows().rows_from(schema::unreferenced(), 0).collect::<Result<Vec<_>, _>>()?
        {
            if expiry > self.globals.clock + grace {
                self.expire_after(file, grace);
            }
        }
        Ok(CommandEffect::Repeat)
    }

    pub(super) fn keep_files(
        &mut self,
        files: &[Digest],
        grace: Duration,
    ) -> Result<CommandEffect, QueryError> {
        for &file in files {
            let unreferenced = self.rows().row(&schema::unreferenced().with(&file.0))?;
            if unreferenced.is_some_and(|(_, expiry)| expiry < self.globals.clock + grace) {
                self.expire_after(file, grace);
            }
        }
        Ok(CommandEffect::Repeat)
    }

    fn expire_after(&mut self, file: Digest, grace: Duration) {
        self.changes.put(schema::unreferenced().with(&file.0), &(file, self.globals.clock + grace));
    }
}

fn check_size(bytes: u64) -> Result<(), Refusal> {
    if bytes > FILE_BYTES_MAX {
        return Err(Refusal::TooLarge { what: "a file".into(), limit: FILE_BYTES_MAX });
    }
    Ok(())
}
