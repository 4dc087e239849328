//! Several job files at once, with variables and an order.

use std::fs;

use crate::{
    common::{self, cli::run, small_config},
    support::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_runs_in_order_once_for_each_day_and_a_failure_stops_what_follows() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let tailbound = |line: &str| run(cluster.command(), line, "");
    let (jobs, log) = (scratch.path("jobs"), scratch.path("log").display().to_string());
    let job = |name: &str, script: &str, more: &str| {
        let script = format!("{script}; echo \"$TAILBOUND_RUN_ID $DAY\" >> {log}-{name}");
        format!(
            "name = '{name}'\ncommand = ['sh', '-ec', '{script}']\ntasks = 1\ncpu = 0.1\n\
                 memory = '32MiB'\nenv.DAY = '${{DAY}}'\n{more}"
        )
    };
    let extract =
        format!("[ $DAY != bad ]; while [ $DAY = mon -a ! -e {log} ]; do sleep 0.1; done");
    fs::create_dir(&jobs).unwrap();
    for (file, text) in [
        ("a.toml", job("load", "cat conf", "after = ['extract']\nfiles.conf.from = 'conf.json'")),
        ("b.toml", job("extract", &extract, "")),
        ("conf.json", "{}".into()),
        ("a.toml~", "old".into()),
        (".#a.toml", "lock".into()),
        ("c.toml", "name = 'typo'\ncomand = ['true']".into()),
    ] {
        fs::write(jobs.join(file), text).unwrap();
    }
    let with =
        |verb: &str, rest: &str| tailbound(&format!("{verb} {} --set {rest}", jobs.display()));
    with("run", "DAY=mon").exits(2).says("c.toml").says("did you mean `command`");
    fs::remove_file(jobs.join("c.toml")).unwrap();
    with("run", "DYA=mon").exits(2).says("no job file uses ${DYA}").says("--set DAY=");
    tailbound("status").says("No jobs");
    assert_eq!(with("plan", "DAY=mon --json").exits(0).json()["jobs"][1]["name"], "load");

    let first = with("run", "DAY=mon --json --key monday").exits(0).json();
    assert_eq!(
        (&first["jobs"][0]["name"], &first["jobs"][1]["run"]),
        (&"extract".into(), &1.into())
    );
    assert_eq!(with("run", "DAY=mon --json --key monday").exits(0).json(), first);
    with("run", "DAY=tue\"' --wait").exits(0).says("(run 2)");
    with("run", "DAY=bad --wait").exits(4).says("load was skipped, since run 3 of extract failed");
    tailbound("why load").says("run 1 waits for run 1 of extract");
    tailbound("status load").says("waiting").says("skipped");

    scratch.touch("log");
    tailbound("wait load --run 1").exits(0);
    tailbound("status load").says("failed: 2 of 3 succeeded");
    tailbound("wait load --run 9").exits(2);
    assert_eq!(scratch.lines("log-load"), ["2 tue\"'", "1 mon"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_misspelt_predecessor_is_named_and_the_advice_after_a_failure_resumes_the_pipeline() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let tailbound = |line: &str| {
        let mut command = cluster.command();
        command.current_dir(scratch.path(""));
        run(command, line, "")
    };
    let write = |name: &str, fields: &str| {
        let job = format!("name = '{name}'\ntasks = 1\ncpu = 0.1\nmemory = '32MiB'\n{fields}");
        fs::write(scratch.path(&format!("{name}.toml")), job).unwrap();
    };
    let source = scratch.path("source").display().to_string();
    write("extract", &format!("command = ['test', '-e', '{source}']\nenv.DAY = '${{DAY}}'"));
    write("load", "command = ['true']\nafter = ['extract', 'extracts']");
    assert!(!tailbound("validate . --set DAY=mon").exits(0).err.contains("warning"));
    write("load", "command = ['true']\nafter = ['extarct']");
    tailbound("validate . --set DAY=mon").exits(0).says("did you mean extract?");
    tailbound("run load.toml").exits(0).says("no such job").says("`tailbound stop load`");
    tailbound("stop load --wait").exits(0);

    write("load", "command = ['true', '${TO}']\nafter = ['extract']");
    let apply = || tailbound("apply . --set DAY=mon --set TO=db --wait");
    assert!(!apply().exits(4).err.contains("warning"));
    scratch.touch("source");
    apply().exits(4).says("`tailbound run ./extract.toml --set DAY=mon`");
    let plan = || tailbound("plan . --set DAY=mon --set TO=db").exits(0);
    plan().says("No change: load");
    tailbound("run ./extract.toml --set DAY=mon").exits(0);
    plan().says("No change: extract").says("load stays at version 2").says("Would start run 3");
    apply().exits(0).says("load has finished");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_among_several_jobs_says_which_were_submitted() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    for (name, more) in
        [("a", "calls = ['b']"), ("b", "calls = ['c']\nsecrets.KEY = 'lacking'"), ("c", "")]
    {
        let job = format!("name = '{name}'\ncommand = ['sleep', '600']\ncpu = 0.1\n{more}");
        fs::write(scratch.path(&format!("{name}.toml")), job).unwrap();
    }
    let line = format!("apply {} --json --wait", scratch.path("").display());
    let answer =
        run(cluster.command(), &line, "").exits(2).says("b.toml").says("not submitted: a").json();
    assert_eq!(
        (answer["jobs"].as_array().unwrap().len(), &answer["jobs"][0]["name"]),
        (1, &"c".into())
    );
    assert!(answer["error"]["message"].as_str().unwrap().contains("lacking"));
    run(cluster.command(), "secret set lacking", "text").exits(0);
    run(cluster.command(), &line, "")
        .exits(0)
        .says("No change: c")
        .says("a version 1 is rolled out");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_run_is_no_success_though_one_beside_it_succeeded() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let tailbound = |line: &str| run(cluster.command(), line, "");
    let (file, gates) = (scratch.path("day.toml"), scratch.path("").display().to_string());
    let script = format!("until [ -e {gates}/${{RUN}} ]; do sleep 0.1; done");
    fs::write(
        &file,
        format!("name = 'day'\ncommand = ['sh', '-c', '{script}']\ntasks = 1\ncpu = 0.1"),
    )
    .unwrap();
    for (runs, finished, code) in [(1..=2, 1, 4), (3..=4, 4, 4), (5..=5, 5, 0)] {
        for id in runs {
            tailbound(&format!("run {} --set RUN={id}", file.display())).exits(0);
        }
        scratch.touch(&finished.to_string());
        tailbound(&format!("wait day --run {finished}")).exits(0);
        tailbound("stop day --wait").exits(0);
        tailbound("wait day").exits(code);
    }
    for _ in 0..2 {
        tailbound(&format!("run {} --set RUN=both", file.display())).exits(0);
    }
    scratch.touch("both");
    tailbound("wait day").exits(0);
    tailbound("stop day --wait").exits(0);
    tailbound("wait day").exits(0).says("2 of 2 succeeded");
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_and_causes_are_those_of_the_latest_run_and_of_those_that_overlap_it() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let job = format!(
        "name = 'day'\ntasks = '${{TASKS}}'\ncpu = 0.1\nmemory = '32MiB'\nretries = 0\n\
         command = ['sh', '-c', 'until [ -e {} ]; do sleep 0.1; done; exit ${{CODE}}']",
        scratch.path("gate").display()
    );
    let tailbound = |line: &str| run(cluster.command(), line, "");
    let start = |tasks: u32, code: u32| {
        run(cluster.command(), &format!("run - --set TASKS={tasks} --set CODE={code}"), &job)
    };
    for (tasks, code) in [(1, 7), (2, 0), (1, 0)] {
        start(tasks, code).exits(0);
    }
    tailbound("status").says("0 of 4 succeeded");
    scratch.touch("gate");
    tailbound("wait day").exits(4).says("(run 1, task 0: exited with code 7");
    tailbound("status day").says("failed: 3 of 4 succeeded, 1 failed");

    start(1, 9).exits(0);
    tailbound("wait day").exits(4).says("0 of 1 succeeded, 1 failed (task 0: exited with code 9");
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_name_the_tokens_team_and_files_that_do_not_are_one_pipeline() {
    let (cluster, scratch) = (common::start(small_config(0)).await, Scratch::new());
    run(cluster.command(), "team set pay", "").exits(0);
    let token = run(cluster.command(), "token create ci --role deployer --team pay", "").exits(0);
    let tailbound = |line: &str| {
        let mut command = cluster.command();
        command.current_dir(scratch.path("")).env("TAILBOUND_TOKEN", token.out.trim());
        run(command, line, "")
    };
    let write = |file: &str, fields: &str| {
        fs::write(scratch.path(file), format!("command = ['true']\ntasks = 1\n{fields}")).unwrap();
    };
    write("1.toml", "name = 'load'\nafter = ['transform']");
    write("2.toml", "name = 'transform'\nteam = 'pay'\nafter = ['extract']");
    write("3.toml", "name = 'extract'");
    for verb in ["plan", "apply", "run"] {
        let ran = tailbound(&format!("{verb} . --json")).exits(0);
        assert!(!ran.err.contains("warning"), "{}", ran.err);
        let answer = ran.json();
        let names = [0, 1, 2].map(|at| &answer["jobs"][at]["name"]);
        assert_eq!(names, ["extract", "pay/transform", "load"]);
    }
    tailbound("status load").says("run 2 of pay/transform");
    write("4.toml", "name = 'transform'");
    tailbound("apply .").exits(2).says("both define pay/transform");
}

/// Writes batch jobs of these names and scripts, and gives their folder.
fn folder_of(scratch: &Scratch, jobs: &[(&str, &str)]) -> String {
    for (name, script) in jobs {
        let job = format!(
            "name = '{name}'\ncommand = ['sh', '-c', '{script}']\ntasks = 1\ncpu = 0.1\nmemory = '32MiB'"
        );
        fs::write(scratch.path(&format!("{name}.toml")), job).unwrap();
    }
    scratch.path("").display().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_key_is_refused_for_a_folder_too() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let jobs = folder_of(&scratch, &[("a", "true")]);
    for key in ["", " "] {
        let mut command = cluster.command();
        command.args(["run", &jobs, "--key", key]);
        run(command, "", "").exits(2).says("a key cannot be empty");
    }
    run(cluster.command(), "status", "").says("No jobs");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timeout_hides_no_failure_before_or_after_the_slow_job() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let scripts =
        [("early", "exit 1"), ("slow", "sleep 600"), ("tardy", "exit 1"), ("well", "true")];
    let jobs = folder_of(&scratch, &scripts);
    let apply = |rest: &str| {
        let mut command = cluster.command();
        command.current_dir(&jobs);
        run(command, &format!("apply --wait {rest}"), "")
    };
    apply("early.toml tardy.toml well.toml").exits(4);
    for (files, failed) in [("early.toml slow.toml", "early"), ("slow.toml tardy.toml", "tardy")] {
        let ran = apply(&format!("{files} --timeout 5s"));
        ran.exits(4).says(&format!("failed: {failed}")).says("slow: it is still going on");
    }
    apply("slow.toml well.toml --timeout 1s").exits(3);
}
