//! Volumes.

use tailbound_model::{HostName, JobKey};

inputs! {
    /// The query of `GET /v1/volumes`.
    #[derive(Default)]
    pub struct VolumeQuery {
        /// List those of this job alone.
        pub job: Option<JobKey>,
        /// The `next` of the previous answer.
        pub page: Option<String>,
        /// The most entries to return.
        pub limit: Option<usize>,
    }

    /// The query of `DELETE /v1/volumes/JOB`.
    #[derive(Default)]
    pub struct VolumeRemoval {
        /// Remove those of this replica alone.
        pub replica: Option<u32>,
        /// Remove only those that are listed as `unused`.
        pub unused: Option<bool>,
        /// Remove only this spare `copy` of `replica`.
        pub copy: Option<u64>,
        /// The host of that `copy`, which is needed if several have it.
        pub host: Option<HostName>,
    }

    /// The body of `POST /v1/volumes/JOB/abandon`.
    pub struct VolumeAbandonment {
        /// The replica that is to start again with empty volumes.
        pub replica: u32,
    }

    /// The body of `POST /v1/volumes/JOB/accept`.
    pub struct VolumeAcceptance {
        /// The replica that is to start on whatever its folder holds.
        pub replica: u32,
    }

    /// The body of `POST /v1/volumes/JOB/move`.
    pub struct VolumeMove {
        /// The replica.
        pub replica: u32,
        /// The host that has its folder now.
        pub to: HostName,
        /// The `copy` to use, if it is not the replica's present one.
        pub copy: Option<u64>,
        /// Start on the folder without comparing it with its source, which is then kept.
        pub unverified: Option<bool>,
    }

    /// The body of `POST /v1/cluster/resume-volumes`.
    #[derive(Default)]
    pub struct VolumeResumption {
        /// Go on although a host or relay has not reported, or a spare may be newer than its replica's volumes.
        pub force: Option<bool>,
    }
}

bodies! {
    /// The answer to `GET /v1/volumes`, in order of job and replica.
    pub struct VolumeList {
        /// One page of entries.
        pub volumes: Vec<Volume>,
        /// Pass this as `page` for the rest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub next: Option<String>,
        /// Whether the cluster was restored, and volumes have not been resumed since.
        #[serde(default)]
        pub awaits_resume: bool,
    }

    /// The folder on one host that holds one replica's volumes.
    pub struct Volume {
        /// The job, which may have ended long ago.
        pub job: JobKey,
        /// The replica's position in it, from 0.
        pub replica: u32,
        /// Tells it from other folders that the replica has had.
        pub copy: u64,
        /// Its host.
        pub host: HostName,
        /// Whether that host is heard from.
        pub reachable: bool,
        /// The volumes in it, as far as the servers know.
        pub names: Vec<String>,
        /// Whether its replica is not launched on it until volumes are resumed.
        #[serde(default)]
        pub held: bool,
        /// Whether it is a copy that a move has named, on which the replica has yet to start.
        #[serde(default)]
        pub arriving: bool,
        /// Whether it is arriving, and the replica will start on it without a comparison.
        #[serde(default)]
        pub unverified: bool,
        /// Whether an arriving copy was made from it. It is not deleted until the replica has started on that.
        #[serde(default)]
        pub source: bool,
        /// Whether a removal of the job's `unused` volumes takes it.
        #[serde(default)]
        pub unused: bool,
        /// Whether its host did not find it, when that last listed its folders.
        #[serde(default)]
        pub missing: bool,
        /// What it is used for.
        pub state: VolumeState,
        /// Its path on the host, once the host has made it.
        pub path: Option<String>,
        /// When it was created or moved here.
        pub created: f64,
    }

    /// What a replica's volumes are used for.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum VolumeState {
        /// The replica runs on them, or waits to.
        InUse,
        /// The job was stopped or scaled down. The replica gets them back when it returns.
        Kept,
        /// The replica has left them behind, or another cluster did.
        Spare,
        /// They were removed, and their host has yet to delete them.
        Removing,
    }
}
