//! `volume`.

use tailbound_client::api::{Volume, VolumeList, VolumeMove, VolumeRemoval, VolumeState};
use tailbound_model::{HostName, JobRef, counted};

use super::{Reading, Writing};
use crate::{
    failure::{Exit, Failure, Outcome},
    row,
    terminal::{BAD, BOLD, Table, Text, say, words},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List each replica's volumes, with their host and path
    #[command(alias = "ls")]
    List {
        /// The job [default: all]
        job: Option<JobRef>,
        #[command(flatten)]
        reading: Reading,
    },
    /// Delete a stopped job's volumes and all the data in them
    #[command(alias = "rm", alias = "delete")]
    Remove {
        /// The job
        job: JobRef,
        /// Only those of this replica, counted from 0
        #[arg(long, value_name = "N")]
        replica: Option<u32>,
        /// Only those that `volume list` marks as unused, and each source once its move is verified. The job may run
        #[arg(long)]
        unused: bool,
        /// Only this spare copy of that replica, as `volume list` numbers it
        #[arg(long, value_name = "NUMBER", requires = "replica")]
        copy: Option<u64>,
        /// The host of that copy, which is needed if several have it
        #[arg(long, value_name = "HOST", requires = "copy")]
        host: Option<HostName>,
        /// List the folders that this names, and delete nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        writing: Writing,
    },
    /// Let a replica start on files that differ from those that it left, as after you put a backup back
    ///
    /// First finish your changes, and stop any other copy of its host. Writes that the folder lacks are lost.
    Accept {
        /// The job
        job: JobRef,
        /// The replica, counted from 0
        #[arg(long, value_name = "N")]
        replica: u32,
        #[command(flatten)]
        writing: Writing,
    },
    /// Let a replica start again with empty volumes, on any host. The old ones are kept as spare
    ///
    /// If its host is silent, first make sure that the machine is off: the replica may still be
    /// running there.
    Abandon {
        /// The job
        job: JobRef,
        /// The replica, counted from 0
        #[arg(long, value_name = "N")]
        replica: u32,
        #[command(flatten)]
        writing: Writing,
    },
    /// Run a replica on the host to which you have copied its folder. Tailbound copies nothing
    ///
    /// Both hosts checksum their folders, and the replica starts only if they are equal.
    ///
    /// If its present host is silent, first make sure that the machine is off: the replica may still
    /// be running there.
    Move {
        /// The job
        job: JobRef,
        /// The replica, counted from 0
        #[arg(long, value_name = "N")]
        replica: u32,
        /// The host that has the folder now
        #[arg(long, value_name = "HOST")]
        to: HostName,
        /// Use this spare copy, as `volume list` numbers it, in place of the present one
        #[arg(long, value_name = "NUMBER")]
        copy: Option<u64>,
        /// Start on the folder as it is, as when the old host is dead. Writes that it lacks are lost
        #[arg(long)]
        unverified: bool,
        #[command(flatten)]
        writing: Writing,
    },
    /// After a restore or recovery, let replicas start on their volumes, and new ones be made
    ///
    /// First bring back every host that may have volumes, also those that joined after the backup,
    /// and every relay. Then check `tailbound volume list`.
    Resume {
        /// Go on although a host or relay has not reported, or a spare may be newer than its replica's volumes
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        writing: Writing,
    },
}

impl Command {
    pub async fn run(self) -> Outcome {
        match self {
            Self::List { job, reading } => {
                let mut session = reading.connect()?;
                let only = session.select(job.as_ref());
                let list = session.client.volumes(only).await?;
                session.show(list, |list| print(list, job));
            }
            Self::Remove { job, replica, unused, copy, host, dry_run, writing } => {
                let mut session = writing.connect()?;
                let only = session.select(Some(&job));
                let removal = VolumeRemoval { replica, unused: unused.then_some(true), copy, host };
                let mut list = session.client.volumes(only).await?;
                list.volumes.retain(|volume| is_named(&removal, volume));
                if dry_run {
                    check_removable(&list)?;
                    session.show(list, |list| {
                        say(format!(
                            "This would delete {}.",
                            counted(list.volumes.len(), "folder")
                        ));
                        print_table(&list.volumes);
                    });
                    return Ok(());
                }
                let committed = session.client.remove_volumes(job.as_str(), &removal).await?;
                session.confirm(&committed, Text::styled(BOLD, removed(&job, &removal)));
                if !session.json {
                    print_table(&list.volumes);
                }
                if unused && list.volumes.iter().any(|it| it.source) {
                    session.remark("A source is deleted only once the replica has started on its copy. Keep its host until then.");
                }
            }
            Self::Accept { job, replica, writing } => {
                let session = writing.connect()?;
                let committed = session.client.accept_volumes(job.as_str(), replica).await?;
                let done = format!(
                    "The next start of replica {replica} of {job} takes what its folder holds"
                );
                session.confirm(&committed, Text::styled(BOLD, done));
            }
            Self::Abandon { job, replica, writing } => {
                let session = writing.connect()?;
                let committed = session.client.abandon_volumes(job.as_str(), replica).await?;
                let done = format!("Replica {replica} of {job} will start with empty volumes");
                session.confirm(&committed, Text::styled(BOLD, done));
            }
            Self::Move { job, replica, to, copy, unverified, writing } => {
                let mut session = writing.connect()?;
                let only = session.select(Some(&job));
                let done = format!("Replica {replica} of {job} now belongs on {to}");
                let order =
                    VolumeMove { replica, to, copy, unverified: unverified.then_some(true) };
                let committed = session.client.move_volumes(job.as_str(), &order).await?;
                session.confirm(&committed, Text::styled(BOLD, done));
                // The order has been carried out, whether or not this read succeeds.
                let listed = session.client.volumes(only).await.map(|it| it.volumes);
                let mut listed = listed.into_iter().flatten();
                if let Some(copy) = listed.find(|it| it.replica == replica && it.arriving) {
                    session.remark(match copy.unverified {
                        true => "Nothing is compared: the replica starts on whatever that folder holds.",
                        false => "When the replica next starts, a copy is compared with its source, and a spare with its seal. Leave the source as it is until then.",
                    });
                }
            }
            Self::Resume { force, writing } => {
                let session = writing.connect()?;
                let committed = session.client.resume_volumes(force).await?;
                let done = "Replicas may start on their volumes, and new ones may be made";
                session.confirm(&committed, Text::styled(BOLD, done));
            }
        }
        Ok(())
    }
}

fn removed(job: &JobRef, removal: &VolumeRemoval) -> String {
    let which = match (removal.copy, removal.unused) {
        (Some(_), _) => "spare copy",
        (None, Some(_)) => "unused volumes",
        (None, None) => "volumes",
    };
    let whose = removal.replica.map_or(job.to_string(), |n| format!("replica {n} of {job}"));
    format!("Removed the {which} of {whose}")
}

fn is_named(removal: &VolumeRemoval, volume: &Volume) -> bool {
    let is_picked = match removal.copy {
        Some(copy) => (volume.copy, volume.state) == (copy, VolumeState::Spare),
        None => volume.unused || removal.unused.is_none(),
    };
    is_picked
        && removal.replica.is_none_or(|replica| replica == volume.replica)
        && removal.host.as_ref().is_none_or(|host| *host == volume.host)
}

/// Fails if the list shows that the servers would refuse to remove what is on it.
fn check_removable(list: &VolumeList) -> Outcome {
    let cause = match list.volumes.iter().find(|it| it.state == VolumeState::InUse) {
        _ if list.awaits_resume => {
            "the cluster was restored; run `tailbound volume resume` first".into()
        }
        Some(Volume { job, replica, host, .. }) => format!(
            "replica {replica} of {job} uses its volumes on {host}; run `tailbound stop {job} --wait` first"
        ),
        None => return Ok(()),
    };
    Err(Failure::new(Exit::Refused, "in_use", format!("this would delete nothing, since {cause}")))
}

fn print(VolumeList { volumes, awaits_resume, .. }: VolumeList, only: Option<JobRef>) {
    if awaits_resume {
        say("The cluster was restored, so there may be more. When every host is back, run \
             `tailbound volume resume`.");
    }
    if volumes.is_empty() {
        let whose = words::or_blank(only.map(|job| format!(" belong to a job named {job}")));
        return say(format!(
            "No volumes{whose}. A job file asks for one with volumes = [\"data\"]."
        ));
    }
    print_table(&volumes);
}

fn print_table(volumes: &[Volume]) {
    if volumes.is_empty() {
        return;
    }
    let rows = volumes.iter().map(|volume: &Volume| {
        let silent = Text::styled(BAD, if volume.reachable { "" } else { " (silent)" });
        let state = match volume.state {
            VolumeState::InUse => "in use".into(),
            state => words::name(state),
        };
        let notes = [
            (volume.unused && !volume.source, " (unused)"),
            (volume.source, " (source of a move)"),
            (volume.missing, " (missing)"),
            (volume.arriving, " (arriving)"),
            (volume.unverified, " (unverified)"),
        ];
        let state = state + &String::from_iter(notes.iter().filter(|it| it.0).map(|it| it.1));
        row![
            &volume.job,
            volume.replica,
            volume.names.join(" "),
            Text::from(&volume.host).then(silent),
            Text::from(state).then(Text::styled(BAD, if volume.held { " (held)" } else { "" })),
            volume.copy,
            words::or_blank(volume.path.as_ref()),
        ]
    });
    Table::new(&["JOB", "REPLICA", "VOLUMES", "HOST", "STATE", "COPY", "PATH"], rows).print();
}
