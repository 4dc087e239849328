//! A new file outlasts a power cut only if the folder that names it is synced.
//!
//! ext4 does that unasked, so no cut would show the lack. This program has its own `fsync` instead.

use std::{cell::RefCell, fs, path::PathBuf};

use tailbound_historian::Folder;
use tailbound_transport::write_private;

thread_local! {
    /// What the synced folders held at that moment.
    static NAMED: RefCell<Vec<PathBuf>> = const { RefCell::new(Vec::new()) };
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: libc::c_int) -> libc::c_int {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    NAMED.with_borrow_mut(|named| named.extend(entries.map(|entry| entry.path())));
    // SAFETY: the call takes no pointers.
    unsafe { libc::syscall(libc::SYS_fsync, descriptor) as libc::c_int }
}

#[test]
fn a_new_history_and_a_new_folder_of_keys_are_named_durably() {
    let scratch = tempfile::tempdir().unwrap();
    let root = scratch.path().canonicalize().unwrap();
    let is_durable = |name| NAMED.with_borrow(|named| named.contains(&root.join(name)));

    write_private(&root.join("tls/key"), b"key").unwrap();
    let keys = is_durable("tls") && is_durable("tls/key");
    Folder::open(&root).unwrap();
    assert_eq!((keys, is_durable("history")), (true, true));
}
