//! A value for each host, in a map that is cheap to clone though every value changes each second.
//!
//! A persistent hash map copies a node of up to 32 names and values for each change, and touches the count
//! of every one. Here names are kept apart, since they seldom change, and values lie four to a node.

use std::{collections::HashMap, sync::Arc};

use tailbound_model::HostName;

const LEAF: usize = 4;
const LEAVES: usize = 16;

type Leaf<T> = Arc<[Option<Arc<T>>; LEAF]>;

#[derive(Debug)]
pub(super) struct ByHost<T> {
    /// Only ever looked up, so its order cannot reach a decision.
    slots: Arc<HashMap<HostName, usize>>,
    branches: Arc<Vec<Arc<[Leaf<T>; LEAVES]>>>,
}

impl<T> Default for ByHost<T> {
    fn default() -> Self {
        Self { slots: Arc::default(), branches: Arc::default() }
    }
}

impl<T> Clone for ByHost<T> {
    fn clone(&self) -> Self {
        Self { slots: self.slots.clone(), branches: self.branches.clone() }
    }
}

impl<T> ByHost<T> {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn get(&self, host: &HostName) -> Option<&Arc<T>> {
        let slot = self.slots.get(host)?;
        self.branches[slot / LEAF / LEAVES][slot / LEAF % LEAVES][slot % LEAF].as_ref()
    }

    pub fn insert(&mut self, host: HostName, value: Arc<T>) {
        let slot = self.slots.get(&host).copied().unwrap_or(self.slots.len());
        let branches = Arc::make_mut(&mut self.branches);
        if slot == self.slots.len() {
            Arc::make_mut(&mut self.slots).insert(host, slot);
            branches.resize_with(slot / LEAF / LEAVES + 1, Arc::default);
        }
        let leaves = Arc::make_mut(&mut branches[slot / LEAF / LEAVES]);
        Arc::make_mut(&mut leaves[slot / LEAF % LEAVES])[slot % LEAF] = Some(value);
    }

    pub fn retain(&mut self, keeps: impl Fn(&HostName, &T) -> bool) {
        let all = self.slots.keys().filter_map(|host| Some((host, self.get(host)?)));
        let kept = Vec::from_iter(all.filter(|(host, value)| keeps(host, value)));
        if kept.len() < self.slots.len() {
            let mut fewer = Self::default();
            kept.into_iter().for_each(|(host, value)| fewer.insert(host.clone(), value.clone()));
            *self = fewer;
        }
    }
}

#[test]
fn a_clone_keeps_its_values_whatever_becomes_of_the_original() {
    let name = |number: u32| format!("h{number}").parse::<HostName>().unwrap();
    let mut map = ByHost::default();
    (0..200).for_each(|number| map.insert(name(number), Arc::new(number)));
    let before = map.clone();
    (100..300).for_each(|number| map.insert(name(number), Arc::new(number + 1000)));
    map.retain(|_, value| value % 2 == 0);
    for number in 0..300 {
        let [then, now] = [&before, &map].map(|it| it.get(&name(number)).map(|it| **it));
        assert_eq!(then, (number < 200).then_some(number));
        assert_eq!(now, (number % 2 == 0).then_some(number + 1000 * u32::from(number >= 100)));
    }
}
