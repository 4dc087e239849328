//! A server's latency history, in its first format. A page is converted each time that it is read,
//! until it is rewritten or expires.

use serde::{Serialize, de::DeserializeOwned};
use tailbound_model::JobId;

use crate::{
    Error, convert,
    format3::{
        decode_padded,
        history::{Header, Stored},
    },
    tree::hand_over,
};

/// Reads the header.
pub fn header<Now: Serialize + DeserializeOwned>(row: &[u8]) -> Result<Now, Error> {
    let [1, header @ ..] = row else { return Err(Error::Format) };
    hand_over(&decode_padded::<Header>(header)?, convert::history_header)
}

/// Reads the cell of one job, or all cells, in a page.
pub fn cells<Now: Serialize + DeserializeOwned>(
    mut page: &[u8],
    wanted: Option<JobId>,
) -> Result<Vec<(JobId, Now)>, Error> {
    let mut cells = Vec::new();
    while !page.is_empty() {
        let (job, cell): (u64, &[u8]);
        ((job, cell), page) = postcard::take_from_bytes(page)?;
        if wanted.is_none_or(|wanted| wanted.0 == job) {
            let cell: Stored = postcard::from_bytes(cell)?;
            cells.push((JobId(job), hand_over(&cell, convert::history_cell)?));
        }
    }
    Ok(cells)
}
