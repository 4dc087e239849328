//! Seconds that a host never delivers, or delivers out of turn, never look whole without it.

use tailbound_feed::Outbox;
use tailbound_model::Incarnation;

use super::{EPOCH, Lone, REQUESTS, WHOLE};

impl Lone {
    /// The hosts go on, and no server hears them or seals.
    fn stay_down(&mut self, seconds: u64) {
        self.hosts.iter_mut().for_each(|host| host.is_cut_off = true);
        self.run_sealing(seconds, u64::MAX);
        self.hosts[0].is_cut_off = false;
        self.reopen();
    }
}

#[test]
fn an_old_agents_task_is_missed_in_the_next_ones_first_second_whenever_that_arrives() {
    for late in [0, 1, 10] {
        let mut lone = Lone::new(u64::MAX);
        lone.run(10);
        lone.hosts[1].is_cut_off = true;
        lone.run(2);
        let host = &mut lone.hosts[1];
        (host.outbox, host.running) = (Outbox::new(Incarnation(2), 16 << 20), 0);
        lone.run(late);
        lone.hosts[1].is_cut_off = false;
        lone.run(30);
        let coverage = lone.windows(EPOCH + 11..EPOCH + 15, 1).into_iter().map(|it| it.coverage);
        assert_eq!(Vec::from_iter(coverage), [0.5, 0.5, 1.0, 1.0], "{late} s late");
    }
}

#[test]
fn a_task_that_only_the_ledger_knew_before_an_outage_is_missed_in_it() {
    for outage in [25, 400, 5000] {
        let (mut lone, stop) = (Lone::new(u64::MAX), EPOCH + 10);
        (lone.hosts[1].running, lone.hosts[1].granted_for) = (0, stop..u64::MAX);
        lone.run(10);
        lone.hosts[1].running = 1;
        lone.stay_down(outage);
        lone.run(10 + outage / 10);
        assert_eq!(lone.kinds(stop..stop + outage, 1).last(), Some(&(1, REQUESTS, 0.5)));
        assert!(lone.windows(stop..stop + outage, 1).iter().all(|it| it.coverage == 0.5));
        lone.hosts[1].is_cut_off = false;
        lone.run(10 + outage / 10);
        assert_eq!(lone.kinds(stop..stop + outage, 1), [WHOLE], "{outage} s");
    }
}

#[test]
fn a_task_that_ended_in_a_long_outage_is_not_missed_in_the_rest_of_it_even_after_another() {
    for outages in [1, 2] {
        let mut lone = Lone::new(u64::MAX);
        lone.hosts.iter_mut().for_each(|host| (host.granted, host.running) = (2, 2));
        lone.run(40);
        lone.stay_down(10);
        lone.hosts.iter_mut().for_each(|host| host.running = 1);
        for _ in 0..outages {
            lone.stay_down(70);
            lone.run(2);
        }
        lone.run(20);
        let rest = EPOCH + 50..lone.second - 3;
        assert_eq!(lone.kinds(rest.clone(), 1), [(1, REQUESTS, 1.0 / 3.0)]);
        lone.hosts[1].is_cut_off = false;
        lone.run(30);
        assert_eq!(lone.kinds(rest, 1), [WHOLE], "{outages}");
    }
}
