//! Finds the files that may be boot tokens, wherever a `runtime_dir` has put them.

use std::{
    ffi::OsString,
    fs, io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

use super::EXTENSION;

/// The tokens on all memory file systems. A folder that cannot be listed is no runtime directory of this user's.
pub(super) fn all_tokens() -> io::Result<Vec<PathBuf>> {
    let mounts = mounts_in(&fs::read("/proc/self/mounts")?);
    let in_memory = mounts.iter().filter(|mount| mount.is_in_memory);
    let mut folders = Vec::from_iter(in_memory.map(|mount| mount.path.clone()));
    // Another file system may hang at a touch.
    let is_mount = |path: &Path| mounts.iter().any(|mount| mount.path == path);
    let mut tokens = Vec::new();
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let (path, Ok(kind)) = (entry.path(), entry.file_type()) else { continue };
            if kind.is_dir() && !is_mount(&path) {
                folders.push(path);
            } else if kind.is_file() && path.extension() == Some(EXTENSION.as_ref()) {
                tokens.push(path);
            }
        }
    }
    Ok(tokens)
}

#[derive(Debug, PartialEq)]
struct Mount {
    path: PathBuf,
    is_in_memory: bool,
}

/// Reads a table in the format of fstab(5). Of two mounts at one path, the later hides the earlier.
fn mounts_in(table: &[u8]) -> Vec<Mount> {
    let mut mounts = Vec::<Mount>::new();
    for line in table.split(|byte| *byte == b'\n') {
        if let [_, path, kind, ..] = Vec::from_iter(line.split(|byte| *byte == b' '))[..] {
            let path = unescape(path);
            mounts.retain(|mount| mount.path != path);
            let is_in_memory = matches!(kind, b"tmpfs" | b"devtmpfs" | b"ramfs" | b"rootfs");
            mounts.push(Mount { path, is_in_memory });
        }
    }
    mounts
}

/// The kernel writes a space, a tab, a newline or a backslash as a backslash and three octal digits.
fn unescape(path: &[u8]) -> PathBuf {
    let mut pieces = path.split(|byte| *byte == b'\\');
    let mut bytes = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte, digit| (byte << 3) | (digit & 7)));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

#[test]
fn the_table_of_mounts_has_escapes_and_hidden_mounts() {
    let table = b"a /mnt tmpfs rw 0 0\nb /my\\040run\\134 tmpfs rw 0 0\nc /mnt nfs rw 0 0\n";
    let mount = |path: &str, is_in_memory| Mount { path: path.into(), is_in_memory };
    assert_eq!(mounts_in(table), [mount("/my run\\", true), mount("/mnt", false)]);
}
