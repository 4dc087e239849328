//! Who holds a route on the gateways.

use tailbound_ledger::{AccessChange, Outcome};
use tailbound_model::Secret;
use tailbound_planner::Request;

use crate::world::{IDLE, Program, World, submit};

fn refusal(world: &mut World, request: Request) -> String {
    let Outcome::Refused(refusal) = world.request(request) else { panic!("it was not refused") };
    refusal.to_string()
}

fn routes(world: &World) -> Vec<String> {
    let table = world.survey().ledger.route_table();
    table.routes.iter().map(|(route, job)| format!("{route} {job}")).collect()
}

#[test]
fn a_route_is_one_jobs_until_that_gives_it_up_and_a_rollback_does_not_take_it_back() {
    let mut world = World::new(3, 8.0);
    world.accept("old v1; expose = { host = 'shop' }");
    world.run(10);
    let claim = "new v1; expose = { host = 'Shop.', path = '/' }";
    assert!(refusal(&mut world, submit(claim)).contains("leads to the job old"));
    world.accept("old v2; expose = { host = 'shop', path = '/old' }");
    world.accept(claim);
    world.run(10);
    let back = world.request(Request::Rollback { job: "old".parse().unwrap(), to: None });
    assert!(matches!(back, Outcome::Accepted(_)), "{back:?}");
    assert_eq!(routes(&world), ["shop/ new", "shop/old old"]);
    let file = "old v1; expose = { host = 'shop' }";
    assert!(refusal(&mut world, submit(file)).contains("leads to the job new"));
    world.request(Request::Stop { job: "new".parse().unwrap() });
    assert_eq!(routes(&world), ["shop/old old"]);

    world.run(30);
    assert_eq!(world.ledger.spec_in_force(world.job("old")).expose[0].path, "/old");
    let tasks = world.job("old").live.clone();
    assert!(!world.accept(file).unchanged);
    world.run(30);
    assert_eq!((routes(&world), &world.job("old").live), (vec!["shop/ old".into()], &tasks));
    assert!(world.accept(file).unchanged);
}

#[test]
fn a_job_that_finds_no_room_takes_no_route() {
    let mut world = World::new(1, 2.0);
    world.refuse("big v1; class = 'reserved'; cpu = 64; expose = { host = 'shop' }");
    assert_eq!(routes(&world), [""; 0]);
}

#[test]
fn a_certificate_must_exist_and_stay_and_its_change_is_news_to_gateways() {
    let (mut world, job) = (World::new(1, 8.0), "web v1; expose = { host = 'shop', tls = 'cert' }");
    assert!(refusal(&mut world, submit(job)).contains("no secret named cert"));
    let set =
        |text| Request::Access(AccessChange::SetSecret("cert".parse().unwrap(), Secret::new(text)));
    world.request(set("first"));
    world.accept(job);
    let before = world.survey().ledger.routes_version();
    world.request(set("second"));
    assert_ne!(world.survey().ledger.routes_version(), before);
    let remove = Request::Access(AccessChange::RemoveSecret("cert".parse().unwrap()));
    assert!(refusal(&mut world, remove).contains("certificate of shop"));
}

#[test]
fn a_rollback_keeps_the_present_certificate_if_the_earlier_one_has_become_unusable() {
    for (program, old, left) in [
        ("v2", "good", "old"),
        ("v2", "expired", "new"),
        ("bad", "good", "old"),
        ("bad", "expired", "new"),
    ] {
        let mut world = World::new(1, 8.0);
        world.programs.insert("bad", Program { starts: false, ..IDLE });
        world.fleet.certificate_check =
            Some(|it, _, _| if it.expose() == "good" { Ok(()) } else { Err("it expired".into()) });
        for (name, value) in [("old", old), ("new", "good")] {
            let set = AccessChange::SetSecret(name.parse().unwrap(), Secret::new(value));
            world.request(Request::Access(set));
        }
        world.accept("web v1; expose = { host = 'shop', tls = 'old' }");
        world.run(10);
        world.accept(&format!("web {program}; expose = {{ host = 'shop', tls = 'new' }}"));
        world.run(10);
        if program == "v2" {
            world.request(Request::Rollback { job: "web".parse().unwrap(), to: None });
        }
        let spec = world.ledger.spec_in_force(world.job("web"));
        assert_eq!(spec.template.command, ["v1"]);
        assert_eq!(spec.expose[0].tls, left.parse().ok());
    }
}

#[test]
fn a_scale_or_a_restart_puts_in_no_certificate_that_a_rollback_held_back() {
    let job = || "web".parse().unwrap();
    for request in [Request::Scale { job: job(), replicas: 2 }, Request::Restart { job: job() }] {
        let mut world = World::new(1, 8.0);
        for name in ["old", "new"] {
            let set = AccessChange::SetSecret(name.parse().unwrap(), Secret::new(name));
            world.request(Request::Access(set));
            world.accept(&format!("web {name}; expose = {{ host = '{name}', tls = '{name}' }}"));
            world.run(10);
        }
        world.fleet.certificate_check = Some(|_, _, _| Err("it expired".into()));
        for request in [Request::Rollback { job: job(), to: None }, request] {
            assert!(matches!(world.request(request), Outcome::Accepted(_)));
            world.run(10);
            assert_eq!(world.ledger.routes_of(&job())[0].tls, "new".parse().ok());
        }
    }
}

#[test]
fn only_a_file_installs_a_route_that_a_rollback_held_back() {
    let job = || "web".parse().unwrap();
    let failing = submit("web bad; expose = { host = 'live' }");
    for request in
        [Request::Scale { job: job(), replicas: 2 }, Request::Restart { job: job() }, failing]
    {
        let mut world = World::new(1, 8.0);
        world.programs.insert("bad", Program { starts: false, ..IDLE });
        for (name, host) in
            [("web v0", "old"), ("web v1", "old"), ("web v2", "live"), ("b b", "old")]
        {
            world.accept(&format!("{name}; expose = {{ host = '{host}' }}"));
            world.run(15);
        }
        let (back, stop) = (
            Request::Rollback { job: job(), to: None },
            Request::Stop { job: "b".parse().unwrap() },
        );
        for request in [back, stop, request] {
            assert!(matches!(world.request(request), Outcome::Accepted(_)));
            world.run(30);
        }
        assert_eq!(routes(&world), ["live/ web"]);
        assert_eq!(world.job("web").spec().template.command, ["v1"]);
        assert_eq!(world.job("web").previous_program().unwrap().spec.template.command, ["v0"]);
    }
}
