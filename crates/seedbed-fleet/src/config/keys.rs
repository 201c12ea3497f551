//! Issuing and revoking the keys of workers and submitters, in the directory that [`init`](super::init()) wrote.
//!
//! Neither needs a running cluster, and no process holds the authority's key. So no key that a process holds can be
//! used to issue another, or to revoke one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::certificates::Authority;
use super::cluster_files::{ClusterFiles, write_new};
use super::error::ConfigError;
use super::roles::{ClientConfig, CoordinatorConfig, WorkerConfig, read, read_membership};
use crate::durable;
use crate::wire::{Endpoint, KeyId, Membership, Role};

/// The file that only the operator holds.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AuthorityFile {
    /// The authority's private key, as PEM text.
    pub(super) key: String,
    /// The name of the file that each key was written to.
    pub(super) issued: BTreeMap<KeyId, String>,
}

/// Whom a key can be issued to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// A worker, or any number of them.
    Worker,
    /// Someone who submits and reads sweeps.
    Submitter,
}

/// Writes a configuration file with a new key to `out`, which must not exist.
pub fn issue(files: &ClusterFiles, holder: Holder, out: &Path) -> Result<KeyId, ConfigError> {
    let (path, _lock) = (files.authority(), lock(files)?);
    let (authority, mut record, cluster) = load_authority(files)?;
    replaceable(&path)?;
    let role = match holder {
        Holder::Worker => Role::Worker,
        Holder::Submitter => Role::Submitter,
    };
    let tls = authority.issue(role).map_err(|error| ConfigError::new(&path, error))?;
    // A coordinator may reach the others by routes of its own.
    let first_of_its_kind = if holder == Holder::Worker { files.worker() } else { files.client() };
    let coordinators = match first_of_its_kind.exists() {
        true => read_membership(&first_of_its_kind)?.coordinators,
        false => cluster.coordinators.clone(),
    };
    let cluster = Membership { tls, coordinators, ..cluster };
    let key = key_of(&path, &cluster)?;
    match holder {
        Holder::Worker => write_new(out, &WorkerConfig::new(cluster))?,
        Holder::Submitter => write_new(out, &ClientConfig { cluster })?,
    }
    record.issued.insert(key, out.file_name().unwrap_or_default().to_string_lossy().into_owned());
    replace(&path, &toml::to_string_pretty(&record).map_err(|error| ConfigError::new(&path, error))?)?;
    Ok(key)
}

/// The authority, its file, and the first coordinator's `[cluster]` table.
fn load_authority(files: &ClusterFiles) -> Result<(Authority, AuthorityFile, Membership), ConfigError> {
    let path = files.authority();
    if !path.exists() {
        let problem = "not found; keys are issued with this file, which `seedbed cluster init` writes. A cluster from \
                       a release that wrote none needs a backup and a restore to get one";
        return Err(ConfigError::new(&path, problem));
    }
    let record: AuthorityFile = read(&path, "authority.toml")?;
    let (CoordinatorConfig { cluster, .. }, _) = CoordinatorConfig::load(&files.coordinator(1))?;
    let authority = Authority::load(&cluster.id, &cluster.tls.authority, &record.key)
        .map_err(|error| ConfigError::new(&path, error))?;
    if !authority.has_its_key() {
        return Err(ConfigError::new(&path, "belongs to another cluster than the files beside it"));
    }
    Ok((authority, record, cluster))
}

/// Adds a key to `cluster.revoked` in every coordinator's file. `which` is the key's id, or a file that holds it.
///
/// A coordinator's key is added to `cluster.revoked_coordinators` instead, also in the files of workers and submitters
/// that are in the directory. That coordinator's file gets a new key.
pub fn revoke(files: &ClusterFiles, which: &str) -> Result<KeyId, ConfigError> {
    let _lock = lock(files)?;
    let (key, role) = match which.parse() {
        Ok(key) => (require_issued(files, key)?, None),
        Err(_) => holder_of(Path::new(which), files).map(|holder| (holder.key(), Some(holder.role())))?,
    };
    let (_, first) = CoordinatorConfig::load(&files.coordinator(1))?;
    let mut paths = Vec::from_iter(first.coordinators().map(|id| files.coordinator(id)));
    let Some(Role::Coordinator(id)) = role else {
        return add_to_list(&paths, "revoked", |cluster| cluster.revoked, key).map(|()| key);
    };
    let (authority, _, ours) = load_authority(files)?;
    paths.extend(files_of(&ours.id, &files.0)?);
    let revocation = match ours.revoked_coordinators.iter().find(|earlier| earlier.key == key) {
        Some(earlier) => earlier.clone(),
        None => authority.revoke(key).map_err(|error| ConfigError::new(&files.authority(), error))?,
    };
    add_to_list(&paths, "revoked_coordinators", |cluster| cluster.revoked_coordinators, revocation)?;
    // This comes last, so that the same command can be given again if it is cut short.
    let path = files.coordinator(id);
    if holder_of(&path, files)?.key() == key {
        let tls = authority.issue(Role::Coordinator(id)).map_err(|error| ConfigError::new(&path, error))?;
        edit(&path, |file| {
            file["cluster"]["tls"]["certificate"] = toml_edit::value(tls.certificate);
            file["cluster"]["tls"]["key"] = toml_edit::value(tls.key);
        })?;
    }
    Ok(key)
}

/// The configuration files of this cluster in `directory`, whatever their names. One that may be such, and cannot be read, is
/// an error.
fn files_of(cluster: &str, directory: &Path) -> Result<Vec<PathBuf>, ConfigError> {
    /// Logs and backups may lie there too.
    const BYTES_MAX: u64 = 1 << 20;
    let mut found = Vec::new();
    for entry in std::fs::read_dir(directory).map_err(|error| ConfigError::new(directory, error))? {
        let path = entry.map_err(|error| ConfigError::new(directory, error))?.path();
        if path.metadata().is_ok_and(|it| !it.is_file() || it.len() > BYTES_MAX) {
            continue;
        }
        let may_be_ours = || {
            path.extension().is_some_and(|it| it == "toml")
                && std::fs::read_to_string(&path).ok().is_none_or(|text| text.contains(cluster))
        };
        match read_membership(&path) {
            Ok(membership) if membership.id == cluster => found.push(path),
            Err(error) if may_be_ours() => return Err(error),
            _ => {}
        }
    }
    Ok(found)
}

/// Adds `key` to the list with this `name` in the `[cluster]` table of each file, which `list_of` reads.
fn add_to_list<K: Clone + Ord + Into<String>>(
    paths: &[PathBuf],
    name: &str,
    list_of: fn(Membership) -> BTreeSet<K>,
    key: K,
) -> Result<(), ConfigError> {
    paths.iter().try_for_each(|path| replaceable(path).map(drop))?;
    paths.iter().try_for_each(|path| {
        let keys: toml_edit::Array =
            list_of(read_membership(path)?).union(&[key.clone()].into()).cloned().map(K::into).collect();
        edit(path, |file| file["cluster"][name] = toml_edit::value(keys))
    })
}

/// A mistyped id would otherwise leave the operator believing that a key had been revoked.
fn require_issued(files: &ClusterFiles, key: KeyId) -> Result<KeyId, ConfigError> {
    let path = files.authority();
    let is_issued = read::<AuthorityFile>(&path, "authority.toml")?.issued.contains_key(&key);
    is_issued.then_some(key).ok_or_else(|| ConfigError::new(&path, format!("lists no key {key}")))
}

fn holder_of(path: &Path, files: &ClusterFiles) -> Result<Endpoint, ConfigError> {
    let cluster = read_membership(path)?;
    let endpoint = Endpoint::new(&cluster).map_err(|error| ConfigError::new(path, error))?;
    if cluster.id != read_membership(&files.coordinator(1))?.id {
        return Err(ConfigError::new(path, "belongs to another cluster"));
    }
    Ok(endpoint)
}

pub(super) fn key_of(path: &Path, membership: &Membership) -> Result<KeyId, ConfigError> {
    Ok(Endpoint::new(membership).map_err(|error| ConfigError::new(path, error))?.key())
}

/// Changes a file in place, which keeps the operator's comments.
pub(super) fn edit(path: &Path, change: impl FnOnce(&mut toml_edit::DocumentMut)) -> Result<(), ConfigError> {
    let text = std::fs::read_to_string(path).map_err(|error| ConfigError::new(path, error))?;
    let mut file = text.parse().map_err(|_| ConfigError::new(path, "not TOML"))?;
    change(&mut file);
    replace(path, &file.to_string())
}

/// Waits until no other command is changing the cluster's files, and keeps the others waiting while the result lives.
fn lock(files: &ClusterFiles) -> Result<File, ConfigError> {
    let locked = File::open(&files.0).and_then(|directory| directory.lock().map(|()| directory));
    locked.map_err(|error| ConfigError::new(&files.0, error))
}

/// The file that `path` leads to, unless a process could go on reading its old contents under another name.
fn replaceable(path: &Path) -> Result<PathBuf, ConfigError> {
    let target = path.canonicalize().map_err(|error| ConfigError::new(path, error))?;
    if target.metadata().map_err(|error| ConfigError::new(path, error))?.nlink() > 1 {
        let problem = "has a hard link, which a change would not reach; make that a symbolic link or a copy, and try again";
        return Err(ConfigError::new(path, problem));
    }
    Ok(target)
}

/// Replaces a file in one step, since a running process may be reading it. Only the old one's owner can read the new
/// file, and those whom its group or its access list let do so.
fn replace(path: &Path, text: &str) -> Result<(), ConfigError> {
    let target = replaceable(path)?;
    let directory = target.parent().expect("a file is in a directory");
    let replaced = tempfile::NamedTempFile::new_in(directory).and_then(|mut file| {
        let old = target.metadata()?;
        let group_mode = old.mode() & 0o060;
        fchown(&file, Some(old.uid()), (group_mode != 0).then(|| old.gid()))?;
        copy_access_list(&target, file.as_file())?;
        file.as_file().set_permissions(PermissionsExt::from_mode(0o600 | group_mode))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&target)?;
        durable::sync_directory(directory)
    });
    replaced.map_err(|error| ConfigError::new(path, error))
}

/// If `from` has no list, `to` loses the one that its directory may have given it.
fn copy_access_list(from: &Path, to: &File) -> std::io::Result<()> {
    const NAME: &str = "system.posix_acl_access";
    let mut list = vec![0; 1 << 16];
    match getxattr(from, NAME, &mut list[..]) {
        Ok(length) => Ok(fsetxattr(to, NAME, &list[..length], XattrFlags::empty())?),
        Err(Errno::NODATA) => match fremovexattr(to, NAME) {
            Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
            removed => Ok(removed?),
        },
        Err(Errno::NOTSUP) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

#[test]
fn a_file_that_is_replaced_keeps_its_access_list() {
    const NAME: &str = "system.posix_acl_access";
    let file = tempfile::NamedTempFile::new().unwrap();
    // Its owner and user 0 may read it, and its group may not.
    let entries = [(1, 6, u32::MAX), (2, 4, 0), (4, 0, u32::MAX), (16, 4, u32::MAX), (32, 0, u32::MAX)];
    let words =
        [2].into_iter().chain(entries.into_iter().flat_map(|(tag, rights, id)| [tag | rights << 16, id]));
    let list = Vec::from_iter(words.flat_map(u32::to_le_bytes));
    if fsetxattr(&file, NAME, &list, XattrFlags::empty()) == Err(Errno::NOTSUP) {
        return eprintln!("left out, since this file system has no access lists");
    }

    replace(file.path(), "new").unwrap();

    let mut kept = vec![0; list.len()];
    getxattr(file.path(), NAME, &mut kept[..]).unwrap();
    assert_eq!(kept, list);
}

#[test]
fn a_coordinators_key_is_revoked_in_files_of_any_name() {
    let directory = tempfile::tempdir().unwrap();
    let files =
        super::init(directory.path(), &super::Layout { coordinators: vec!["127.0.0.1:0".into()] }).unwrap();
    let copy = files.0.join("pool.conf");
    std::fs::copy(files.worker(), &copy).unwrap();
    std::fs::write(files.0.join("suite.toml"), "[[runs]]").unwrap();

    revoke(&files, files.coordinator(1).to_str().unwrap()).unwrap();

    assert_eq!(read_membership(&copy).unwrap().revoked_coordinators.len(), 1);
}
