//! The allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Makes the process's memory follow its load, for about a tenth more CPU. With huge pages, each
/// thread holds on to what the last burst of traffic made it take. A burst also waits for each new
/// huge page to be cleared, and on a virtual machine for the hypervisor to back it.
///
/// Child processes inherit this, so a node that starts tasks must not call it.
pub fn use_small_pages() {
    mimalloc::option_set_enabled(mimalloc::sys::mi_option_allow_thp, false);
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!("cannot turn huge pages off: {error}");
    }
}
