//! Downloads one file, and checks it against its digest.

use std::{fs::File, io::Write, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use reqwest::{StatusCode, redirect::Policy};
use tailbound_model::{Fetch, Memory};

const MAX_BYTES: Memory = Memory(8 << 30);
/// As for an image.
const TIME_LIMIT: Duration = Duration::from_secs(15 * 60);
/// A server that sends nothing for this long is asked afresh.
const SILENCE: Duration = Duration::from_secs(20);
/// The waits before the second and third try.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];
const MAX_REDIRECTS: usize = 10;
/// How much is written between two looks at the disk.
const STRIDE: u64 = 1 << 20;

/// Leaves the checked contents at `path`, safely on the disk. `make_room` is called as they grow.
pub async fn to_file(fetch: &Fetch, path: &Path, make_room: impl Fn() -> Result<()>) -> Result<()> {
    let client = tailbound_transport::https::public_client()?
        .redirect(Policy::limited(MAX_REDIRECTS))
        .referer(false)
        .user_agent(concat!("tailbound/", env!("CARGO_PKG_VERSION")))
        .connect_timeout(SILENCE)
        .read_timeout(SILENCE)
        .build()?;
    let tries = async {
        let mut pauses = PAUSES.into_iter();
        loop {
            let Err(error) = try_once(&client, fetch, path, &make_room).await else {
                return Ok(());
            };
            let error = error.downcast::<reqwest::Error>()?;
            match pauses.next().filter(|_| may_pass(&error)) {
                Some(pause) => tokio::time::sleep(pause).await,
                None => return Err(describe(error)),
            }
        }
    };
    let late = || format!("it took longer than {} minutes", TIME_LIMIT.as_secs() / 60);
    tokio::time::timeout(TIME_LIMIT, tries).await.ok().with_context(late)?
}

async fn try_once(
    client: &reqwest::Client,
    fetch: &Fetch,
    path: &Path,
    make_room: impl Fn() -> Result<()>,
) -> Result<()> {
    let mut response = client.get(&fetch.url).send().await?.error_for_status()?;
    let mut length = 0;
    let check_size = |bytes| {
        ensure!(bytes <= MAX_BYTES.0, "it is larger than the limit of {MAX_BYTES}");
        Ok(())
    };
    check_size(response.content_length().unwrap_or(0))?;
    let (mut file, mut digest) =
        (File::create(path)?, ring::digest::Context::new(&ring::digest::SHA256));
    while let Some(chunk) = response.chunk().await? {
        let before = length;
        length += chunk.len() as u64;
        check_size(length)?;
        if length / STRIDE > before / STRIDE {
            make_room()?;
        }
        digest.update(&chunk);
        file.write_all(&chunk)?;
    }
    let (found, wanted) = (hex::encode(digest.finish()), &fetch.sha256);
    ensure!(found == *wanted, "its {length} bytes have the sha256 digest {found}, not {wanted}");
    Ok(file.sync_all()?)
}

fn may_pass(error: &reqwest::Error) -> bool {
    match error.status() {
        Some(status) => status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS,
        None => !error.is_redirect() && !error.is_builder(),
    }
}

/// Without the URL, which may be signed.
fn describe(error: reqwest::Error) -> anyhow::Error {
    match error.status() {
        Some(status) => anyhow!("its server answered {status}"),
        None if error.is_timeout() => anyhow!("its server sent nothing for {SILENCE:?}"),
        None if error.is_body() || error.is_decode() => anyhow!("its answer was cut short"),
        None => anyhow!("{}", anyhow::Error::from(error.without_url()).root_cause()),
    }
}
