//! The faults by name, as `--help` lists them.

use std::fmt;

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// The leader is killed.
    LeaderKill,
    /// The leader dies without a packet to say so.
    LeaderVanish,
    /// The leader is paused.
    LeaderPause,
    /// The leader is paused briefly, again and again, to catch it in mid-decision.
    LeaderStutter,
    /// The leader is cut off briefly, again and again.
    LeaderFlap,
    /// All followers pause, so that the leader's proposals commit late.
    FollowersStall,
    /// The largest minority of the servers is killed, the leader among them.
    MinorityDown,
    /// A majority of the servers is killed.
    MajorityDown,
    /// The leader is cut off with a minority.
    MinorityPartition,
    /// The leader's minority takes a relay and two hosts with it.
    Split,
    /// For most of a minute, each side of a split has one of the two hosts whose spans are counted.
    LongSplit,
    /// The same for over five minutes.
    LastingSplit,
    /// The leader hears nothing, and then is not heard.
    OneWay,
    /// The leader and one follower cannot reach each other.
    PartialPartition,
    /// One server loses power.
    PowerLossOne,
    /// All servers lose power together.
    PowerLossAll,
    /// All servers lose power, and an agent is paused as they come back.
    ColdStart,
    /// No server runs for over 20 s.
    Outage,
    /// No server runs for over two minutes, so none vouches for the relays.
    LastingOutage,
    /// A server that alone in its new majority held recent writes comes back with an old disk.
    OldDisk,
    /// The same with an empty disk.
    EmptyDisk,
    /// Bulky writes fill the log twice over: first with a follower dead, then through a power loss of all.
    LogWrap,
    /// The leader dies and is removed, and a new server with its name joins.
    ServerReplace,
    /// A copy of the leader starts on another machine, and then the first is cut off and comes back.
    Namesake,
    /// Every node in turn is stopped with SIGTERM and started, as for an upgrade.
    RollingRestart,
    /// An agent pauses, a relay dies and the leader loses power, each before the last is mended.
    PileUp,
    /// For a minute, servers, relays and agents die, stop, pause and are cut off at random, several at a time.
    Storm,
    /// Each relay is killed in turn.
    RelayKill,
    /// Each relay is paused in turn.
    RelayPause,
    /// Each relay in turn stops hearing the servers, so their receipts are lost.
    RelayDeaf,
    /// Each relay in turn is revoked while it runs, and then enrolled again.
    RelayRevoke,
    /// All relays run for only a tenth of the time, while a follower restarts and copies the history.
    RelaysCrawl,
    /// All relays are killed.
    RelaysDown,
    /// Each agent is killed in turn.
    AgentKill,
    /// Each agent is paused in turn.
    AgentPause,
    /// All agents pause again and again, so that they and their keepers keep changing over.
    AgentStutter,
    /// Each host is cut off in turn.
    HostCut,
    /// Committed work fills a host's CPU while batch tasks are starting there.
    HostBusy,
    /// Two hosts are cut off for long enough to be given up.
    HostsLost,
    /// Two hosts' clocks step minutes ahead and then behind, and their reports come late each time.
    HostClock,
    /// The same for the clocks of the leader and a relay.
    ServerClock,
    /// All servers' clocks are under half a second ahead, and then as far behind.
    FleetDrift,
    /// All servers are restarted, a second apart.
    ServersBounce,
    /// The agents of the hosts with breaches are killed and started at once, again and again.
    AgentBounce,
    /// The keepers of the contested hosts pause again and again, while their agents go on reporting.
    KeeperStutter,
    /// Each keeper is killed in turn. On hosts with no hog, agent and keeper then die together.
    KeeperKill,
    /// The agent of the store's host is killed, again and again.
    DepotKill,
    /// The store's host is cut off for long enough to be given up.
    DepotLost,
    /// It is drained, and meanwhile cut off and its agent killed.
    DepotDrain,
    /// It loses power.
    DepotPowerLoss,
    /// It loses power together with all servers.
    Blackout,
    /// Its task disk is full.
    FullDisk,
    /// The same, while its agent is killed and the leader loses power.
    FullDiskPileUp,
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("none is skipped").get_name())
    }
}
