//! Feeding one side's bytes to a parser, however they were cut into packets.

use crate::port::Data;

/// The most bytes that are kept of a message's head while the rest of it comes.
const MAX_CARRIED: usize = 96 << 10;

/// What a parser makes of the unread bytes, which may be none.
pub(super) enum Step {
    /// It has dealt with this many, some of which may be still to come.
    Take(u64),
    /// It must see more.
    Need,
    Stop(Lost),
}

/// Why a parser can go no further.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lost {
    /// It needs bytes that were not copied.
    Uncopied,
    Nonsense,
    /// What follows is sound, but its replies cannot be matched to its requests.
    Unmatched,
    /// No more requests will come.
    Mute,
    /// TLS follows, and PostgreSQL's login inside it.
    Encrypted,
}

pub(super) const NONSENSE: Step = Step::Stop(Lost::Nonsense);

#[derive(Debug, Default)]
pub(super) struct Reader {
    /// The bytes to pass over before the parser is asked again.
    skip: u64,
    carried: Vec<u8>,
}

impl Reader {
    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        self.carried.capacity()
    }

    /// Whether the parser has dealt with all that has come.
    pub fn is_clear(&self) -> bool {
        self.carried.is_empty()
    }

    /// If the parser can go no further, gives the reason and how many bytes it left unread.
    pub fn read(
        &mut self,
        data: Data<'_>,
        mut parse: impl FnMut(Data<'_>) -> Step,
    ) -> Result<(), (Lost, usize)> {
        let mut joined = std::mem::take(&mut self.carried);
        let mut rest = data;
        if !joined.is_empty() {
            let length = joined.len() + data.length;
            joined.extend_from_slice(data.seen);
            rest = Data { seen: &joined, length };
        }
        loop {
            let passed = self.skip.min(rest.length as u64);
            (self.skip, rest) = (self.skip - passed, rest.after(passed as usize));
            if self.skip > 0 {
                return Ok(());
            }
            match parse(rest) {
                Step::Take(bytes) => self.skip = bytes,
                Step::Stop(lost) => return Err((lost, rest.length)),
                Step::Need if rest.is_cut() => return Err((Lost::Uncopied, rest.length)),
                Step::Need if rest.length > MAX_CARRIED => {
                    return Err((Lost::Nonsense, rest.length));
                }
                Step::Need if rest.length == joined.len() => {
                    self.carried = joined;
                    return Ok(());
                }
                Step::Need => {
                    self.carried = rest.seen.into();
                    return Ok(());
                }
            }
        }
    }
}
