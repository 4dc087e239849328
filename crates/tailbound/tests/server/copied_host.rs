//! A second agent with a running host's key, as on a cloned machine.

use std::{fs, process::Command};

use crate::{
    common::{self, eventually},
    http::Api,
    revocation::JOB,
};

/// Ends the copy's agent and tasks, also if the test fails.
struct Copy(std::process::Child, Command);

impl Drop for Copy {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait(), self.1.output()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_running_host_takes_no_part_but_a_rebooted_host_does() {
    let mut cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    api.until(200, "PUT /v1/jobs/web", JOB).await;
    let pid = common::ready_tasks(&cluster, "web", 1).await[0].pid;

    let host = cluster.node("host-1").clone();
    let [folder, volumes, log] =
        ["copy", "copy-volumes", "copy.log"].map(|it| cluster.dir().join(it));
    assert!(
        Command::new("cp").arg("-a").args([&host.data_dir, &folder]).status().unwrap().success()
    );
    // Otherwise it would know by itself, as a copy of a whole disk may not.
    fs::remove_file(folder.join("tls/origin")).unwrap();
    fs::create_dir(&volumes).unwrap();
    let command = |name| {
        let mut command = Command::new(common::PROGRAM);
        command.args([name, "--name", "host-1", "--data-dir"]).arg(&folder);
        command.arg("--task-dir").arg(cluster.dir().join("copy-tasks"));
        command
    };
    let relay =
        cluster.node("relay-1").argv.iter().skip_while(|word| *word != "--listen").nth(1).unwrap();
    let (mut agent, output) = (command("agent"), fs::File::create(&log).unwrap());
    agent.args(["--relays", relay, "--volume-dir"]).arg(volumes);
    let copy = Copy(
        agent.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap(),
        command("agent-teardown"),
    );
    eventually("the copy's dismissal", async || {
        fs::read_to_string(&log).unwrap().contains("another machine is running").then_some(())
    })
    .await;
    assert_eq!(common::ready_tasks(&cluster, "web", 1).await[0].pid, pid);
    assert_eq!(api.get("/v1/events").await.to_string().matches("host_joined").count(), 1);
    drop(copy);

    cluster.kill("host-1").unwrap();
    fs::write(host.data_dir.join("machine"), "another boot").unwrap();
    cluster.restart("host-1").unwrap();
    api.until(200, "PUT /v1/jobs/later", JOB).await;
    common::ready_tasks(&cluster, "later", 1).await;
}
