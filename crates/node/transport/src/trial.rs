//! A trial build's stage timers and switches. `TRIAL_TRACE` names a folder for the marks, and
//! `TRIAL` lists switches, such as `slice=300,api=4`.

use std::{
    env,
    fs::File,
    io::{BufWriter, Write},
    path::Path,
    sync::{LazyLock, Mutex},
    thread,
    time::Duration,
};

use crate::clock;

static MARKS: Mutex<Vec<(u64, &str, u64, u64)>> = Mutex::new(Vec::new());

static TRACING: LazyLock<bool> = LazyLock::new(|| {
    let Some(folder) = env::var_os("TRIAL_TRACE") else { return false };
    let file = File::create(Path::new(&folder).join(std::process::id().to_string()));
    let mut file = BufWriter::new(file.expect("the folder exists"));
    thread::spawn(move || {
        loop {
            thread::sleep(Duration::from_millis(300));
            let marks = std::mem::take(&mut *MARKS.lock().unwrap());
            for (time, stage, id, more) in marks {
                writeln!(file, "{time} {stage} {id} {more}").unwrap();
            }
            file.flush().unwrap();
        }
    });
    true
});

/// Notes that `id` reached `stage` at `time`.
pub fn mark_at(time: u64, stage: &'static str, id: u64, more: u64) {
    if *TRACING && id != u64::MAX {
        MARKS.lock().unwrap().push((time, stage, id, more));
    }
}

/// Notes that `id` has reached `stage`.
pub fn mark(stage: &'static str, id: u64) {
    mark_at(clock::now().0, stage, id, 0);
}

/// The number of one of the benchmark's small jobs.
pub fn job(text: &str) -> u64 {
    text.rsplit_once("small-").and_then(|(_, number)| number.parse().ok()).unwrap_or(u64::MAX)
}

/// The value of a switch.
pub fn switch(name: &str) -> Option<usize> {
    static SWITCHES: LazyLock<String> = LazyLock::new(|| env::var("TRIAL").unwrap_or_default());
    SWITCHES.split(',').find_map(|one| one.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
}

fn schedule(policy: i32, nice: usize, slice_micros: usize) {
    // SAFETY: all zeroes is a valid `sched_attr`, and the kernel only reads it.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        attributes.size = size_of::<libc::sched_attr>() as u32;
        (attributes.sched_policy, attributes.sched_nice) = (policy as u32, nice as i32);
        attributes.sched_runtime = slice_micros as u64 * 1000;
        libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0);
    }
}

/// Marks the calling thread as one that requests wait for.
pub fn urgent() {
    if let Some(slice) = switch("slice") {
        schedule(libc::SCHED_OTHER, 0, slice);
    }
}

/// Marks the calling thread as one that no request waits for.
pub fn patient() {
    match (switch("patient"), switch("slice")) {
        (Some(99), _) => schedule(libc::SCHED_IDLE, 0, 0),
        (Some(nice), _) => schedule(libc::SCHED_BATCH, nice, 0),
        (None, Some(_)) => schedule(libc::SCHED_OTHER, 0, 0),
        (None, None) => {}
    }
}

/// Frees `value`, on another thread if the switch `reap` is set.
pub fn discard(value: impl Send + 'static) {
    type Garbage = Box<dyn Send>;
    static REAPER: LazyLock<std::sync::mpsc::Sender<Garbage>> = LazyLock::new(|| {
        let (sender, garbage) = std::sync::mpsc::channel::<Garbage>();
        thread::spawn(move || {
            patient();
            loop {
                thread::sleep(Duration::from_millis(20));
                let gathered: Vec<_> = garbage.try_iter().collect();
                thread::sleep(Duration::from_millis(20));
                drop(gathered);
            }
        });
        sender
    });
    if switch("reap").is_some() {
        REAPER.send(Box::new(value)).ok();
    }
}
