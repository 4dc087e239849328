//! No job or client can take another's share of a proxy.

use std::net::{IpAddr, Ipv4Addr};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_routing::{Claim, ClientKey, Jobs, Place, Refusal, Shares};

const TOTAL: usize = 2000;

/// The jobs below 100 are guaranteed.
fn claim(job: u64, client: u32) -> Claim {
    let client = Some(IpAddr::from(Ipv4Addr::from_bits(client)).into());
    Claim { job, is_guaranteed: job < 100, client }
}

fn shares(guaranteed: usize, others: usize) -> Shares<Place> {
    let mut shares = Shares::new(TOTAL);
    shares.set_jobs(Jobs { guaranteed, others });
    shares
}

/// Takes places until one is refused.
fn fill(shares: &mut Shares<Place>, mut next: impl FnMut() -> Claim) -> Vec<Place> {
    std::iter::from_fn(|| Some(shares.admit(next()).ok()?.0)).collect()
}

fn crowd(job: u64) -> impl FnMut() -> Claim {
    let mut clients = 1000..;
    move || claim(job, clients.next().unwrap())
}

#[test]
fn a_lone_job_gets_most_places_even_through_one_address() {
    for (job, guaranteed) in [(0, 1), (100, 0)] {
        let mut shares = shares(guaranteed, 1 - guaranteed);
        assert!(fill(&mut shares, || claim(job, 1)).len() > TOTAL * 8 / 10);
        assert!(matches!(shares.admit(claim(job, 1)), Err(Refusal::ClientShare { .. })));
        assert!(fill(&mut shares, crowd(job)).len() > TOTAL / 25);
        assert!(matches!(shares.admit(claim(job, 2)), Err(Refusal::JobShare { .. })));
    }
}

#[test]
fn any_number_of_hung_jobs_leaves_guaranteed_ones_their_reserve() {
    let mut shares = shares(50, 30);
    (100..129).for_each(|job| drop(fill(&mut shares, crowd(job))));
    assert_eq!(fill(&mut shares, crowd(129)).len(), shares.floor(false));
    assert!(fill(&mut shares, crowd(0)).len() > TOTAL / 12);
    (1..49).for_each(|job| drop(fill(&mut shares, crowd(job))));
    assert_eq!(fill(&mut shares, crowd(49)).len(), TOTAL / 8 / 50);
}

#[test]
fn a_client_that_fills_every_job_leaves_room_in_each() {
    let (mut shares, jobs) = (shares(10, 10), (100..110).chain(0..10));
    jobs.clone().for_each(|job| drop(fill(&mut shares, || claim(job, 1))));
    for job in jobs {
        let places = fill(&mut shares, crowd(job));
        assert!(places.len() >= TOTAL / 200, "{job}: {}", places.len());
        places.into_iter().for_each(|it| shares.release(it));
    }
}

#[test]
fn a_stalled_request_makes_way_only_within_its_job_and_for_no_greedier_client() {
    let mut shares = shares(0, 2);
    let modest = shares.admit(claim(100, 2)).unwrap().0;
    let greedy = fill(&mut shares, || claim(100, 1));
    shares.set_stalled(modest, Some(modest));
    shares.admit(claim(100, 1)).unwrap_err();
    shares.set_stalled(modest, None);
    fill(&mut shares, crowd(100));
    fill(&mut shares, crowd(101));
    greedy[..2].iter().for_each(|it| shares.set_stalled(*it, Some(*it)));
    shares.admit(claim(101, 3)).unwrap_err();
    let held = shares.held();
    assert_eq!(shares.admit(claim(100, 3)).unwrap().1, Some(greedy[0]));
    assert_eq!(shares.admit(claim(100, 1)).unwrap().1, Some(greedy[1]));
    greedy[..2].iter().for_each(|it| shares.release(*it));
    assert_eq!(shares.held(), held);
}

#[test]
fn the_addresses_of_one_ipv6_network_are_one_client() {
    let key = |text: &str| ClientKey::from(text.parse::<IpAddr>().unwrap());
    assert_eq!(key("2001:db8::1"), key("2001:db8::ffff:2"));
    assert_ne!(key("2001:db8::1"), key("2001:db8:0:1::1"));
    assert_eq!(key("::ffff:192.0.2.1"), key("192.0.2.1"));
    assert_ne!(key("::ffff:192.0.2.1"), key("::ffff:192.0.2.2"));
}

#[test]
fn in_any_order_of_events_a_job_has_its_floor_and_no_place_is_lost() {
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (guaranteed, others) = (random.random_range(1..6), random.random_range(1..6));
        let jobs = Vec::from_iter((0..guaranteed as u64).chain(100..100 + others as u64));
        let (mut shares, mut open) = (shares(guaranteed, others), Vec::<(u64, Place)>::new());
        let fresh = fill(&mut shares, crowd(0));
        fresh.iter().for_each(|it| shares.release(*it));
        for step in 0..10_000 {
            let chosen = random.random_range(0..open.len().max(1));
            match (random.random_range(0..10), open.get(chosen)) {
                (0 | 1, Some(_)) => shares.release(open.swap_remove(chosen).1),
                (2, Some(&(_, it))) => {
                    shares.set_stalled(it, random.random_bool(0.7).then_some(it))
                }
                _ => {
                    let job = jobs[random.random_range(0..=step / 500) % jobs.len()];
                    let is_stranger = random.random_bool(0.3);
                    let client = if is_stranger { 9 + step } else { random.random_range(0..3) };
                    let Ok((place, ended)) = shares.admit(claim(job, client as u32)) else {
                        let held = open.iter().filter(|it| it.0 == job).count();
                        assert!(!is_stranger || held >= shares.floor(job < 100), "seed {seed}");
                        continue;
                    };
                    if let Some(ended) = ended {
                        let at =
                            open.iter().position(|it| *it == (job, ended)).expect("its own job's");
                        shares.set_stalled(ended, Some(ended));
                        shares.release(open.swap_remove(at).1);
                    }
                    open.push((job, place));
                }
            }
            assert!(shares.held() == open.len() && open.len() <= TOTAL, "seed {seed}");
        }
        open.into_iter().for_each(|(_, it)| shares.release(it));
        assert_eq!(fill(&mut shares, crowd(0)).len(), fresh.len(), "seed {seed}");
    }
}
