//! No input makes the reader panic, and whatever it accepts reaches the server unchanged.

use proptest::prelude::*;
use tailbound_jobfile::{from_json, parse, to_json};

const NUMBER: &str = "[0-9]{1,3}(,[0-9]{3})?(\\.[0-9]{1,7})?|[-+0-9.,_ 'e]{1,25}";

fn check(file: impl AsRef<[u8]>) -> Result<(), TestCaseError> {
    match parse(file) {
        Ok(spec) => {
            let sent = to_json(&spec).to_string();
            prop_assert_eq!(from_json(sent.as_bytes(), Some(&spec.name)), Ok(spec));
        }
        Err(error) => prop_assert!(!error.to_string().contains(char::is_control), "{:?}", error),
    }
    Ok(())
}

fn job_with(key: &str, value: &str) -> String {
    let mut job = serde_json::json!({"name": "a", "command": ["true"]});
    if key == "schedule" {
        job["tasks"] = 1.into();
    }
    job[key] = value.into();
    job.to_string()
}

#[test]
fn a_quantity_with_a_control_code_in_it_is_not_repeated_raw() {
    for (key, value) in
        [("memory", "0\u{b}t"), ("memory", "4.096\rMiB"), ("replicas", "1.000\u{c}k")]
    {
        check(job_with(key, value)).unwrap();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn any_bytes(bytes: Vec<u8>) {
        check(bytes)?;
    }

    #[test]
    fn a_damaged_file(at in 0..400usize, cut in 0..6usize, insert in "[\\x00-\\x7fé“]{0,4}", json: bool) {
        let toml = include_str!("../../../../examples/checkout.toml");
        let mut file = if json { to_json(&parse(toml).unwrap()).to_string() } else { toml.into() };
        let at = file.len() - 6 - at % (file.len() - 6);
        file.replace_range(at..at + cut, &insert);
        check(file)?;
    }

    #[test]
    fn any_text_in_any_field(
        key in "name|image|promise|class|replicas|tasks|schedule|cpu|memory|spread|warmup|ready",
        value in ".{0,20}|([-0-9*/,#LW?]{1,4} ){4,6}[0-7*]",
    ) {
        check(job_with(&key, &value))?;
    }

    #[test]
    fn any_amount(key in "tasks|cpu|memory|warmup", number in NUMBER, unit in "| ?(m|ms|us|s|h|Mi|GB|TiB)") {
        check(job_with(&key, &format!("{number}{unit}")))?;
    }

    #[test]
    fn any_promise(
        quantile in "[0-9]{1,3}(\\.[0-9]{1,5})?",
        (time, rate) in (NUMBER, NUMBER),
        (time_unit, rate_unit) in ("ns|us|ms|s|m", "k?( rps|/s| per hour)"),
    ) {
        check(job_with("promise", &format!("p{quantile} < {time}{time_unit} at {rate}{rate_unit}")))?;
    }
}
