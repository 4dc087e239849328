mod assignment;
mod load_test;
mod report;
mod user;
mod volume;

pub use assignment::{Reliance, TaskAssignment};
pub use load_test::{TestOrder, TestResult};
pub use report::{Ending, Harm, Hello, Notice, NoticeKind, Phase, Report, TaskStatus};
pub use user::UserNumber;
pub use volume::{Count, Holdings, Inventory, Source, VolumeId, VolumeUse};
