use std::fmt;

use serde::{Deserialize, Serialize};

use crate::format3::model::state::named;

named! {
    Origin {
        Traffic = "traffic",
        LoadTest = "load_test",
        CpuOnly = "cpu_only",
        Guess = "guess",
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub rate: f32,
    pub cores: f32,
    pub mean: f32,
    pub p50: f32,
    pub p90: f32,
    pub tail: f32,
    pub held: bool,
    pub seconds: f32,
    pub cold: f32,
    pub origin: Origin,
    pub at: u64,
}
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub points: Vec<Point>,
    pub idle: Option<f32>,
    pub workers: Option<u16>,
    pub random_arrivals: bool,
}
