//! What the modelled services and batch programs do.

use rand::{RngExt, rngs::SmallRng};

/// The bytes a second that a host's disk moves.
pub const DISK: f64 = 400e6;

/// What one task uses at full speed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Use {
    pub cores: f64,
    /// Cores' worth of streaming through memory, which no counter shows.
    pub streaming: f64,
    pub disk: f64,
}

/// A kind of batch job.
#[derive(Clone, Copy, Debug)]
pub struct Program {
    /// Split at `|`. Each `#` becomes a new number, each `@` a new word, and each `%` the task's length.
    pub command: &'static str,
    pub uses: Use,
    /// What it uses for the second half of its work, if that differs.
    pub later: Option<Use>,
    /// The shortest task, in seconds.
    pub shortest: f64,
}

const fn program(
    command: &'static str,
    shortest: f64,
    [cores, streaming, disk]: [f64; 3],
) -> Program {
    Program { command, uses: Use { cores, streaming, disk }, later: None, shortest }
}

pub const COMPILE: Program = program("sh|-c|cd /src/# && gcc -O2 -c unit#.c", 5.0, [1.0, 0.0, 1e6]);
pub const COMPRESS: Program = program("/opt/batch.sh|xz|/data/@.tar", 8.0, [1.0, 0.0, 3e6]);
pub const ENCODE: Program = program("ffmpeg|-i|@.mov|-c:v|libx264|@.mp4", 6.0, [2.5, 0.0, 2e6]);
pub const MATRIX: Program = program("python3|work.py|--kind|matrix|--seed|#", 6.0, [1.0, 1.0, 0.0]);
pub const PRIMES: Program = program("python3|work.py|--kind|primes|--seed|#", 5.0, [1.0, 0.0, 0.0]);
pub const LOAD: Program = program("/opt/batch.sh|load|/data/@.csv", 6.0, [0.3, 0.0, 250e6]);
pub const FETCH: Program =
    program("sh|-c|curl -s https://store/@ > /dev/null", 5.0, [0.1, 0.0, 0.0]);
pub const LINT: Program = program("/usr/bin/lint|--shard=#", 0.3, [1.0, 0.0, 0.0]);
pub const RENDER: Program = program("render|--frame|#", 40.0, [1.0, 0.0, 0.0]);
pub const SORT: Program = Program {
    later: Some(Use { cores: 0.4, streaming: 0.0, disk: 200e6 }),
    ..program("sh|-c|sort -S 200M /data/@ > /out/#", 8.0, [1.0, 0.3, 0.0])
};
/// Commands that differ in one word of many.
pub const IN_ONE_FOLDER: [Program; 5] = [
    Program { command: "/opt/site/nightly/bin/compile.sh|#", ..COMPILE },
    Program { command: "/opt/site/nightly/bin/compress.sh|#", ..COMPRESS },
    Program { command: "/opt/site/nightly/bin/primes.sh|#", ..PRIMES },
    Program { command: "/opt/site/nightly/bin/matrix.sh|#", ..MATRIX },
    Program { command: "/opt/site/nightly/bin/load.sh|#", ..LOAD },
];
/// As those of the cell benchmark's `market` were measured.
pub const MARKET_PROGRAMS: [Program; 8] = [
    program("/opt/site/nightly/bin/compile.sh|%", 5.0, [1.0, 0.0, 0.0]),
    program("/opt/site/nightly/bin/compile.sh|%", 5.0, [1.0, 0.0, 0.0]),
    program("/opt/site/nightly/bin/compress.sh|%", 5.0, [1.0, 0.0, 0.0]),
    program("/opt/site/nightly/bin/sort.sh|%", 5.0, [1.0, 0.0, 0.0]),
    program("/opt/site/nightly/bin/primes.sh|%", 5.0, [1.0, 0.0, 0.0]),
    program("/opt/site/nightly/bin/matrix.sh|%", 5.0, [1.0, 0.0, 0.0]),
    program("/opt/site/nightly/bin/load.sh|%", 5.0, [0.8, 0.0, 60e6]),
    program("/opt/site/nightly/bin/backup.sh|%", 5.0, [0.5, 0.0, 200e6]),
];
/// Nothing in these three commands says which is which, or that it has run before.
pub const OPAQUE: [Program; 3] = [
    program("/jobs/@", 6.0, [1.0, 0.0, 0.0]),
    program("/jobs/@", 6.0, [1.0, 1.0, 0.0]),
    program("/jobs/@", 6.0, [0.3, 0.0, 250e6]),
];

impl Program {
    pub fn is_harmless(&self) -> bool {
        [self.uses].iter().chain(&self.later).all(|it| it.streaming == 0.0 && it.disk < 10e6)
    }

    pub fn uses_at(&self, done: f64) -> Use {
        self.later.filter(|_| done > 0.5).unwrap_or(self.uses)
    }

    pub fn new_command(&self, seconds: f64, rng: &mut SmallRng) -> Vec<String> {
        let mut text = String::new();
        for letter in self.command.chars() {
            match letter {
                '#' => text += &rng.random_range(0..100_000).to_string(),
                '%' => text += &format!("{seconds:.0}"),
                '@' => text.extend((0..7).map(|_| rng.random_range('a'..='z'))),
                _ => text.push(letter),
            }
        }
        text.split('|').map(String::from).collect()
    }
}

/// A draw from a Pareto distribution that starts at 1 and is cut off at `most`.
pub fn heavy_tailed(rng: &mut SmallRng, shape: f64, most: f64) -> f64 {
    (1.0 - rng.random::<f64>() * (1.0 - most.powf(-shape))).powf(-1.0 / shape)
}

/// A promised service.
#[derive(Clone, Copy, Debug)]
pub struct Service {
    pub name: &'static str,
    /// For every 24 hosts.
    pub replicas: usize,
    /// A replica's mean use, on a host of four cores.
    pub cores: f64,
    pub target_ms: u32,
    /// Its tail when it is alone, as a share of the target.
    pub tail: f32,
    /// The streaming and the disk use beside which it just holds.
    pub bears_streaming: f64,
    pub bears_disk: f64,
    /// Whether its host can see that it waits for the disk.
    pub syncs: bool,
}

const TOLERANT: Service = Service {
    name: "web",
    replicas: 8,
    cores: 0.6,
    target_ms: 50,
    tail: 0.2,
    bears_streaming: f64::INFINITY,
    bears_disk: f64::INFINITY,
    syncs: false,
};
pub const WEB: Service = TOLERANT;
pub const API: Service = Service { name: "api", replicas: 7, cores: 0.5, tail: 0.3, ..TOLERANT };
pub const FEED: Service =
    Service { name: "feed", replicas: 5, target_ms: 25, tail: 0.5, ..TOLERANT };
pub const SEARCH: Service = Service {
    name: "search",
    replicas: 6,
    target_ms: 5,
    tail: 0.55,
    bears_streaming: 0.4,
    ..TOLERANT
};
pub const ORDERS: Service = Service {
    name: "orders",
    replicas: 5,
    cores: 0.4,
    target_ms: 20,
    tail: 0.35,
    bears_disk: 15e6,
    syncs: true,
    ..TOLERANT
};
pub const LEDGER: Service = Service { name: "ledger", replicas: 3, bears_disk: 40e6, ..ORDERS };
/// It is hurt through the disk and the cache, and shows no sign of either beforehand.
pub const IMAGES: Service = Service {
    name: "images",
    replicas: 5,
    bears_disk: 60e6,
    bears_streaming: 1.2,
    tail: 0.3,
    ..TOLERANT
};
/// As those of the cell benchmark's `market` were measured.
pub const MARKET_SERVICES: [Service; 6] = [
    Service { name: "db", replicas: 2, cores: 0.25, ..ORDERS },
    Service { name: "shop", replicas: 8, cores: 0.4, ..TOLERANT },
    Service { replicas: 6, cores: 0.35, ..LEDGER },
    Service { name: "login", replicas: 10, cores: 0.45, ..TOLERANT },
    Service { name: "search", replicas: 6, cores: 0.6, ..TOLERANT },
    Service { name: "assets", replicas: 4, cores: 0.1, ..TOLERANT },
];
