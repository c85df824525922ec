//! The file that keeps a node's [`BootToken`] from one process to the next.
//!
//! A token is a proof only if nothing can bring an old one back. So the file must be on a memory file
//! system, and names the kernel's boot besides. Losing it is always safe: the next start then counts
//! as a reboot.
//!
//! The file has a slot of fixed size, which is overwritten in place, and then the path of the data dir.
//! The data dir has the path of the file, since only processes of the unit are told its runtime directory.
//!
//! A token does not show that no later store has taken its store's place. So before a store acknowledges
//! anything, the node deletes its *rivals*: all other tokens on the machine with its cluster and id. A
//! rehearsal has another cluster's name, and no leader vouches for copies that are started under the old one.

mod search;

use std::{
    ffi::OsStr,
    fs::{self, DirBuilder, File},
    io::{self, Read},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::{fs::statfs, process::geteuid};
use tally_node::BootToken;
use tally_storage::chunk;
use tally_types::wire;

use crate::{
    Config,
    data_dir::{DataDir, await_lock},
};

const EXTENSION: &str = "token";
/// The `RuntimeDirectory` of `deploy/tallydb.service`.
const UNITS_RUNTIME_DIR: &str = "/run/tallydb";
/// The boot's id and the token are padded to this length, and then get a checksum.
const CONTENT_BYTES: usize = 128;
/// No token is longer, but a file that another user has named like one may be.
const MAX_FILE_BYTES: u64 = 8 << 10;
/// What `statfs` calls tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];
/// A token whose data dir is gone is deleted at this age. Until then the volume may only be away.
const ORPHAN_AGE: Duration = Duration::from_secs(3600);

/// A token's file, which this process has to itself.
#[derive(Debug)]
pub struct TokenFile {
    file: File,
    boot_id: String,
    /// Those that have yet to be deleted.
    rivals: Mutex<Vec<PathBuf>>,
}

impl Config {
    /// Where the node keeps its boot token. To delete that file while the node is down is like a
    /// reboot of its machine.
    pub fn boot_token_path(&self) -> io::Result<PathBuf> {
        path::absolute(self.runtime_dir().join(self.token_name(&path::absolute(&self.data_dir)?)))
    }

    /// Nodes that share a name would only cost each other their tokens.
    fn token_name(&self, data_dir: &Path) -> String {
        let owner = crc32fast::hash(&[self.cluster.as_bytes(), bytes_of(data_dir)].join(&0));
        format!("node{}-{owner:08x}.{EXTENSION}", self.id)
    }

    /// The setting, or its default.
    pub(crate) fn runtime_dir(&self) -> PathBuf {
        let of_systemd = || std::env::var_os("RUNTIME_DIRECTORY").map(PathBuf::from);
        self.runtime_dir.clone().or_else(of_systemd).unwrap_or_else(shared_runtime_dir)
    }
}

impl TokenFile {
    /// Opens or creates the node's file, and notes its path in `dir`. A node whose settings name no
    /// `runtime_dir` takes over the file of its last process. It goes without one if the default cannot be used.
    pub fn open(config: &Config, dir: &DataDir) -> anyhow::Result<Option<Self>> {
        let (mut path, noted) = (config.boot_token_path()?, dir.token_path().unwrap_or_default());
        if let Some(noted) = &noted
            && config.runtime_dir.is_none()
            && noted.file_name() == path.file_name()
            && Self::peek(noted).is_ok_and(|token| token.is_some())
        {
            path.clone_from(noted);
        }
        let opened = Self::create(&path, &config.data_dir).with_context(|| {
            format!("cannot use the runtime directory {}", folder_of(&path).display())
        });
        let file = match opened {
            Err(error) if config.runtime_dir.is_none() => {
                tracing::warn!(
                    "{error:#}. Every start counts as a reboot until `runtime_dir` is set"
                );
                delete(find_rivals(config, noted, None));
                return Ok(None);
            }
            opened => opened?,
        };
        let is_noted = noted.as_ref() == Some(&path);
        // Any store that had served since this one would have deleted its token.
        let served_last = is_noted && file.read()?.is_some_and(BootToken::is_vouched);
        if !served_last {
            let mut rivals = find_rivals(config, noted, Some(&path));
            delete(rivals.extract_if(.., |token| is_of_this_disk(config, token)));
            *file.rivals.lock() = rivals;
        }
        if !is_noted {
            dir.write_token_path(&path).context("cannot write to the data directory")?;
        }
        Ok(Some(file))
    }

    /// The token of a stopped node, whatever this process's environment. It writes nothing.
    pub fn find(config: &Config, dir: &DataDir) -> anyhow::Result<Option<BootToken>> {
        let by_settings = config.boot_token_path()?;
        // Format 10 noted no path.
        let of_unit = by_settings.file_name().map(|name| Path::new(UNITS_RUNTIME_DIR).join(name));
        let last_used = dir.token_path()?.or(of_unit.filter(|_| config.runtime_dir.is_none()));
        let mut tokens = Vec::new();
        for path in last_used.into_iter().chain([by_settings]) {
            let token = Self::peek(&path)
                .with_context(|| format!("cannot read the boot token {}", path.display()))?;
            tokens.extend(token);
        }
        // Of two that differ, one is stale, and may match a disk that was rolled back.
        Ok(tokens.pop().filter(|last| tokens.iter().all(|other| other == last)))
    }

    fn peek(path: &Path) -> anyhow::Result<Option<BootToken>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        check_runtime_dir(folder_of(path))?;
        // A start that found the file system full has left it empty.
        if file.metadata()?.len() == 0 {
            return Ok(None);
        }
        Ok(Self::of_this_boot(file)?.read()?)
    }

    fn create(path: &Path, data_dir: &Path) -> anyhow::Result<Self> {
        prepare_runtime_dir(folder_of(path))?;
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = await_lock(options.open(path)?).context("cannot lock this node's boot token")?;
        // This also takes the file's one page, so that no later write lacks room.
        file.write_all_at(bytes_of(&path::absolute(data_dir)?), slot_bytes() as u64)?;
        delete_orphans(folder_of(path))?;
        Ok(Self::of_this_boot(file)?)
    }

    fn of_this_boot(file: File) -> io::Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        Ok(Self { file, boot_id, rivals: Mutex::default() })
    }

    /// The last token that was stored in this boot of the machine, if any was.
    pub fn read(&self) -> io::Result<Option<BootToken>> {
        let mut slot = vec![0; slot_bytes()];
        self.file.read_exact_at(&mut slot, 0)?;
        let content = chunk::verify_checksum(&slot);
        let stored = content.and_then(|mut it| wire::take::<(String, BootToken)>(&mut it).ok());
        Ok(stored.filter(|(boot_id, _)| *boot_id == self.boot_id).map(|(_, token)| token))
    }

    /// Stores a token. If this fails, the node must acknowledge nothing more.
    pub fn write(&self, token: BootToken) -> io::Result<()> {
        if token.is_vouched() {
            delete(self.rivals.lock().drain(..));
        }
        let mut content = wire::encode(&(&self.boot_id, token));
        content.resize(CONTENT_BYTES, 0);
        self.file.write_all_at(&chunk::with_checksum(content), 0)
    }
}

fn shared_runtime_dir() -> PathBuf {
    format!("/dev/shm/tallydb-{}", geteuid().as_raw()).into()
}

fn slot_bytes() -> usize {
    chunk::with_checksum(vec![0; CONTENT_BYTES]).len()
}

fn bytes_of(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}

fn folder_of(token: &Path) -> &Path {
    token.parent().unwrap_or(token)
}

/// Creates the directory if need be, and checks it.
pub(crate) fn prepare_runtime_dir(dir: &Path) -> anyhow::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    check_runtime_dir(dir)
}

/// Checks that the directory is in memory, and that no other user can change it.
fn check_runtime_dir(dir: &Path) -> anyhow::Result<()> {
    let found = fs::symlink_metadata(dir)?;
    ensure!(
        found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o022 == 0,
        "it must be a directory of this user's, and not a link, that no other user can write to"
    );
    ensure!(is_in_memory(dir)?, "it must be on a memory file system, such as tmpfs");
    Ok(())
}

fn is_in_memory(path: &Path) -> io::Result<bool> {
    Ok(MEMORY_FILE_SYSTEMS.contains(&(statfs(path)?.f_type as u32)))
}

/// The tokens that the node has kept anywhere but at `current`. Neither a disk of format 10 nor one that
/// was emptied has `noted` where they are.
fn find_rivals(config: &Config, noted: Option<PathBuf>, current: Option<&Path>) -> Vec<PathBuf> {
    let found = search::all_tokens()
        .inspect_err(|error| tracing::warn!(%error, "cannot look for earlier boot tokens"));
    let is_current = |token: &Path| current.is_some_and(|current| is_same_file(current, token));
    let tokens = found.into_iter().flatten().chain(noted);
    tokens.filter(|token| is_of_this_node(config, token) && !is_current(token)).collect()
}

fn delete(tokens: impl IntoIterator<Item = PathBuf>) {
    for token in tokens {
        if let Err(error) = fs::remove_file(&token)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, ?token, "cannot delete an earlier process's boot token");
        }
    }
}

/// Whether a token has this node's cluster and id. It may be another user's, if the node is started as root.
fn is_of_this_node(config: &Config, token: &Path) -> bool {
    let may_be_own = is_in_memory(folder_of(token)).unwrap_or(false)
        && token.file_name().is_some_and(|name| {
            name.as_bytes().starts_with(format!("node{}-", config.id).as_bytes())
        });
    may_be_own && data_dir_in(token).is_ok_and(|it| token.ends_with(config.token_name(&it)))
}

/// Whether a token's data dir is the present one, or has moved there. No other store can need such a token.
fn is_of_this_disk(config: &Config, token: &Path) -> bool {
    data_dir_in(token).is_ok_and(|data_dir| {
        is_same_file(&data_dir, &config.data_dir) || DataDir::is_unused(&data_dir).unwrap_or(false)
    })
}

fn is_same_file(a: &Path, b: &Path) -> bool {
    let [a, b] = [a, b].map(|path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino())));
    a.is_some() && a == b
}

/// The data dir that a token's file names.
fn data_dir_in(token: &Path) -> io::Result<PathBuf> {
    let mut content = Vec::new();
    File::open(token)?.take(MAX_FILE_BYTES).read_to_end(&mut content)?;
    Ok(OsStr::from_bytes(content.get(slot_bytes()..).unwrap_or_default()).into())
}

/// Deletes the old tokens of data dirs that no longer exist. Other nodes may be doing the same.
fn delete_orphans(dir: &Path) -> io::Result<()> {
    let is_orphan = |token: &Path| {
        let age = fs::metadata(token).ok()?.modified().ok()?.elapsed().ok()?;
        Some(age > ORPHAN_AGE && !data_dir_in(token).ok()?.try_exists().ok()?)
    };
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension() == Some(EXTENSION.as_ref()) && is_orphan(&path) == Some(true) {
            drop(fs::remove_file(path));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{os::unix::fs::PermissionsExt, time::SystemTime};

    use tempfile::TempDir;

    use super::*;

    fn token() -> BootToken {
        token_with(true)
    }

    fn token_with(is_vouched: bool) -> BootToken {
        // The largest that there is.
        let (store, syncs) = ((u64::MAX, u64::MAX), u64::MAX);
        let fields = (store, u32::MAX, syncs, is_vouched, Some((store, syncs)), Some(u64::MAX));
        wire::decode(&wire::encode(&fields)).unwrap()
    }

    fn in_memory() -> TempDir {
        tempfile::Builder::new()
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir_in("/dev/shm")
            .unwrap()
    }

    /// A node looks for its tokens all over the machine, so no two tests may start the same one.
    fn config(runtime_dir: &Path, data_dir: &Path) -> Config {
        let cluster = format!("{}-{:?}", std::process::id(), std::thread::current().id());
        let (runtime_dir, data_dir) = (Some(runtime_dir.to_owned()), data_dir.to_owned());
        Config { cluster, id: 1, runtime_dir, data_dir, ..Config::default() }
    }

    fn open(config: &Config) -> TokenFile {
        TokenFile::create(&config.boot_token_path().unwrap(), &config.data_dir).unwrap()
    }

    fn refusal(config: &Config) -> String {
        let home = tempfile::tempdir().unwrap();
        let dir = DataDir::open(home.path(), "test", 1).unwrap();
        format!("{:#}", TokenFile::open(config, &dir).unwrap_err())
    }

    #[test]
    fn a_process_that_is_not_told_the_runtime_dir_finds_the_last_ones_token() {
        let (runtime, home) = (in_memory(), tempfile::tempdir().unwrap());
        let dir = DataDir::open(home.path(), "test", 1).unwrap();
        let under_unit = config(runtime.path(), home.path());
        TokenFile::open(&under_unit, &dir).unwrap().unwrap().write(token()).unwrap();
        let by_hand = Config { runtime_dir: None, ..under_unit.clone() };
        assert_eq!(
            TokenFile::open(&by_hand, &dir).unwrap().unwrap().read().unwrap(),
            Some(token())
        );
        let by_another_path = Config { data_dir: "/a/link".into(), ..by_hand };
        assert_eq!(TokenFile::find(&by_another_path, &dir).unwrap(), Some(token()));

        fs::write(home.path().join("token-path"), "damaged").unwrap();
        assert!(TokenFile::find(&by_another_path, &dir).is_err());
        TokenFile::open(&under_unit, &dir).unwrap();
        assert_eq!(TokenFile::find(&by_another_path, &dir).unwrap(), Some(token()));
    }

    #[test]
    fn a_disk_that_is_rolled_back_finds_no_token_in_a_runtime_dir_that_the_node_has_left() {
        let (runtime, home) = (in_memory(), tempfile::tempdir().unwrap());
        let dir = DataDir::open(home.path(), "test", 1).unwrap();
        let [old, new] = ["old", "new"].map(|name| config(&runtime.path().join(name), home.path()));
        let later =
            wire::decode(&wire::encode(&((1u64, 1u64), 1u32, 1u64, true, None::<()>, Some(1u64))))
                .unwrap();
        TokenFile::open(&old, &dir).unwrap().unwrap().write(token()).unwrap();
        TokenFile::open(&new, &dir).unwrap().unwrap().write(later).unwrap();
        dir.write_token_path(&old.boot_token_path().unwrap()).unwrap();
        assert_eq!(TokenFile::find(&old, &dir).unwrap(), None);
        assert_eq!(TokenFile::find(&new, &dir).unwrap(), Some(later));
        // As if it could not be deleted.
        open(&old).write(token()).unwrap();
        assert_eq!(TokenFile::find(&new, &dir).unwrap(), None);
    }

    #[test]
    fn a_token_whose_path_was_never_noted_is_not_left_in_a_default_directory() {
        let (runtime, home) = (in_memory(), tempfile::tempdir().unwrap());
        let old = config(&shared_runtime_dir(), home.path());
        open(&old).write(token()).unwrap();
        let dir = DataDir::open(home.path(), "test", 1).unwrap();
        TokenFile::open(&config(runtime.path(), home.path()), &dir).unwrap();
        assert!(!old.boot_token_path().unwrap().exists());
    }

    #[test]
    fn a_token_whose_path_was_never_noted_is_not_left_in_a_directory_that_was_set_by_hand() {
        let (runtime, home) = (in_memory(), tempfile::tempdir().unwrap());
        let [old, new] = ["a/b", "c"].map(|name| config(&runtime.path().join(name), home.path()));
        let others =
            [Config { id: 2, ..old.clone() }, Config { cluster: "other".into(), ..old.clone() }];
        others.iter().chain([&old]).for_each(|it| open(it).write(token()).unwrap());
        TokenFile::open(&new, &DataDir::open(home.path(), "test", 1).unwrap()).unwrap();
        assert_eq!(open(&old).read().unwrap(), None);
        others.iter().for_each(|it| assert_eq!(open(it).read().unwrap(), Some(token())));
    }

    #[test]
    fn a_data_dir_that_moves_leaves_no_token_behind_but_a_copy_leaves_the_originals() {
        for is_moved in [true, false] {
            let (runtime, home) = (in_memory(), tempfile::tempdir().unwrap());
            let [old, new] = ["old", "new"].map(|it| config(runtime.path(), &home.path().join(it)));
            let start = |config: &Config, token| {
                let dir = DataDir::open(&config.data_dir, "test", 1).unwrap();
                TokenFile::open(config, &dir).unwrap().unwrap().write(token).unwrap();
            };
            start(&old, token_with(true));
            if is_moved {
                fs::rename(&old.data_dir, &new.data_dir).unwrap();
            }
            start(&new, token_with(false));
            assert_eq!(open(&old).read().unwrap(), (!is_moved).then(token));
        }
    }

    #[test]
    fn only_the_store_that_served_last_keeps_its_token() {
        let (runtime, home) = (in_memory(), tempfile::tempdir().unwrap());
        let [old, new, copy] = ["old", "new", "copy"]
            .map(|it| config(&runtime.path().join(it), &home.path().join(it)));
        let run = |config: &Config, is_vouched| {
            let dir = DataDir::open(&config.data_dir, "test", 1).unwrap();
            TokenFile::open(config, &dir).unwrap().unwrap().write(token_with(is_vouched)).unwrap();
            [&old, &new].map(|it| it.boot_token_path().unwrap().exists())
        };
        assert_eq!(run(&old, true), [true, false]);
        assert_eq!(
            run(&Config { cluster: format!("{}-rehearsal", old.cluster), ..copy }, true),
            [true, false]
        );
        assert_eq!(run(&new, false), [true, true]);
        assert_eq!(run(&new, true), [false, true]);
        assert_eq!(run(&old, false), [true, true]);
        assert_eq!(run(&old, true), [true, false]);
    }

    #[test]
    fn a_token_outlives_its_process_but_not_its_boot_or_any_damage() {
        let runtime = in_memory();
        let config = config(runtime.path(), Path::new("/"));
        assert_eq!(open(&config).read().unwrap(), None);
        open(&config).write(token()).unwrap();
        assert_eq!(open(&config).read().unwrap(), Some(token()));
        let rebooted = TokenFile { boot_id: "another".into(), ..open(&config) };
        assert_eq!(rebooted.read().unwrap(), None);
        drop(rebooted);
        let file = open(&config);
        file.file.write_all_at(&[0], 50).unwrap();
        assert_eq!(file.read().unwrap(), None);
    }

    #[test]
    fn a_token_of_format_11_outlives_the_upgrade() {
        let runtime = in_memory();
        let file = open(&config(runtime.path(), Path::new("/")));
        let old = ((1u64, 2u64), 3u32, 4u64, true, Some(((5u64, 6u64), 7u64)));
        let mut content = wire::encode(&(&file.boot_id, old));
        content.resize(CONTENT_BYTES, 0);
        file.file.write_all_at(&chunk::with_checksum(content), 0).unwrap();
        assert_eq!(
            file.read().unwrap(),
            Some(wire::decode(&wire::encode(&(old, None::<u64>))).unwrap())
        );
    }

    /// Bug 1020.
    #[test]
    fn a_token_of_format_11_is_earlier_than_a_disk_that_has_served_since() {
        let (memory, home) = (in_memory(), tempfile::tempdir().unwrap());
        let config = config(memory.path(), home.path());
        let dir = DataDir::open(home.path(), &config.cluster, config.id).unwrap();
        let of_format_11 = ((7_u64, 7_u64), 1_u32, 9_u64, true, None::<()>, None::<()>);
        let old: BootToken = wire::decode(&wire::encode(&of_format_11)).unwrap();
        let given =
            |token| crate::driver::node_config(&config, &dir, Some(token)).unwrap().boot_token;
        assert_eq!(given(old), Some(old));
        dir.mark_books_open(&config.cluster).unwrap();
        assert_eq!((given(old), given(token())), (Some(old.as_earliest()), Some(token())));
    }

    #[test]
    fn each_node_on_a_machine_has_a_private_token_of_its_own() {
        let runtime = in_memory();
        let first = config(&runtime.path().join("new"), Path::new("/"));
        let held = open(&first);
        held.write(token()).unwrap();
        let others = [
            Config { id: 2, ..first.clone() },
            Config { cluster: "other".into(), ..first.clone() },
            Config { data_dir: "/tmp".into(), ..first.clone() },
        ];
        others.iter().for_each(|other| assert_eq!(open(other).read().unwrap(), None));
        assert!(refusal(&first).contains("another process"));
        for path in [first.runtime_dir(), first.boot_token_path().unwrap()] {
            assert_eq!(fs::metadata(path).unwrap().mode() & 0o077, 0);
        }
    }

    /// The kernel may release a killed process's data dir before its token.
    #[test]
    fn a_start_waits_for_the_last_process_to_let_go_of_the_token() {
        let runtime = in_memory();
        let config = config(runtime.path(), Path::new("/"));
        let dying = open(&config);
        dying.write(token()).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(100));
            drop(dying);
        });
        assert_eq!(open(&config).read().unwrap(), Some(token()));
    }

    #[test]
    fn a_runtime_dir_that_others_can_change_is_refused() {
        let runtime = in_memory();
        let link = runtime.path().join("link");
        std::os::unix::fs::symlink(runtime.path(), &link).unwrap();
        assert!(refusal(&config(&link, Path::new("/"))).contains("not a link"));
        fs::set_permissions(runtime.path(), PermissionsExt::from_mode(0o777)).unwrap();
        assert!(refusal(&config(runtime.path(), Path::new("/"))).contains("no other user"));
    }

    /// The kernel's view of this process is the user's own, and is neither tmpfs nor ramfs.
    #[test]
    fn a_runtime_dir_that_is_not_in_memory_is_refused() {
        let own = PathBuf::from(format!("/proc/{}", std::process::id()));
        assert!(refusal(&config(&own, Path::new("/"))).contains("memory file system"));
    }

    #[test]
    fn only_the_old_tokens_of_data_dirs_that_are_gone_are_deleted() {
        let runtime = in_memory();
        let long_ago = SystemTime::now() - 2 * ORPHAN_AGE;
        let cases = [("/", long_ago), ("/gone", long_ago), ("/away", SystemTime::now())];
        let paths = cases.map(|(data_dir, written)| {
            let config = config(runtime.path(), Path::new(data_dir));
            open(&config).file.set_modified(written).unwrap();
            config.boot_token_path().unwrap()
        });
        assert_eq!(paths.map(|path| path.exists()), [true, false, true]);
    }
}
