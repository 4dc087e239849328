//! How many batch tasks a host is given, and what is foreseen of their length.

use crate::world::{HEALTHY, IDLE, Program, World};

const HOG: Program = Program { cores: 1.0, ..IDLE };

#[test]
fn tasks_that_stall_for_a_moment_let_no_other_in() {
    let mut world = World::new(1, 2.0);
    world.programs.insert("hog", HOG);
    world.accept("array hog; tasks = 10");
    world.run(30);
    world.programs.insert("hog", IDLE);
    world.run_checking(3, |world| assert_eq!(world.ready("array").len(), 2));
    world.run(120);
    assert!(world.ready("array").len() > 2, "tasks that go on sleeping make room");
}

#[test]
fn each_cpu_gets_a_task_unless_services_leave_less_than_the_first_wants() {
    for (cores, tasks) in [(0.9, 2), (1.6, 1)] {
        let mut world = World::new(1, 2.0);
        world.programs.extend([("hog", HOG), ("web", Program { cores, ..HEALTHY })]);
        world.accept("web web; promise; cpu = 2");
        world.run(5);
        world.accept("array hog; tasks = 10");
        world.run(1);
        assert_eq!(world.ready("array").len(), tasks, "beside {cores} cores");
    }
}

#[test]
fn a_number_sets_the_expected_length_only_if_it_explained_the_earlier_ones() {
    for (numbers, expected) in [([1, 2, 4], 90.0..115.0), ([4, 1, 2], 20.0..28.0)] {
        let mut world = World::new(1, 4.0);
        let job = |name: &str, number| format!("{name} train; tasks = 1; env.EPOCHS = '{number}'");
        for ((name, seconds), number) in [("a", 10), ("b", 20), ("c", 40)].into_iter().zip(numbers)
        {
            world.programs.insert(name, HOG);
            world.accept(&job(name, number));
            world.run(seconds);
            world.programs.insert(name, Program { exit: Some(true), ..HOG });
            world.run(2);
        }
        world.accept(&job("d", 10));
        world.run(1);
        let seconds = world.job("d").forecast.as_ref().unwrap().seconds.unwrap();
        assert!(expected.contains(&seconds), "{seconds} s after {numbers:?}");
    }
}
