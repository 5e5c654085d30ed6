//! Which station can reach which: range, unicast links, disconnections and partitions.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Medium, PeerId};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::config::RadioConfig;
use crate::loss::FadeState;

/// Keeps a station at exactly the limit of range in range, despite rounding.
const RANGE_TOLERANCE: f64 = 1e-9;

/// Where a station stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// On unicast media, links exist only within a network. The broadcast medium ignores it.
    pub network: u32,
    /// Coordinate on a line from 0 to 1.
    pub position: f64,
}

impl Placement {
    /// Places station `index` of `station_count` evenly spaced ones. Higher indices wrap around.
    pub fn spread_evenly(network: u32, index: usize, station_count: usize) -> Self {
        let station_count = station_count.max(2);
        Self { network, position: (index % station_count) as f64 / (station_count - 1) as f64 }
    }
}

/// A set of stations that hear each other and are cut off from the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// Stations with the same id are on the same side.
    pub id: u32,
    /// Whether these stations still hear those that are in no partition.
    pub one_way: bool,
}

/// The part of a station's state that decides whom it hears.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Antenna {
    placement: Placement,
    range: f64,
    pub is_disconnected: bool,
    pub partition: Option<Partition>,
    pub degraded_loss: Option<f64>,
}

impl Antenna {
    pub fn can_hear(&self, source: &Antenna) -> bool {
        let is_same_side = match (self.partition, source.partition) {
            (None, None) => true,
            (None, Some(_)) => false,
            (Some(own), None) => own.one_way,
            (Some(own), Some(other)) => own.id == other.id,
        };
        is_same_side && !self.is_disconnected && !source.is_disconnected && self.is_in_range(source)
    }

    fn is_in_range(&self, other: &Antenna) -> bool {
        (self.placement.position - other.placement.position).abs() <= self.range
    }

    fn can_link(&self, other: &Antenna) -> bool {
        self.placement.network == other.placement.network && self.is_in_range(other)
    }
}

#[derive(Debug)]
pub(crate) struct Station {
    pub antenna: Antenna,
    pub fade: Option<FadeState>,
    /// The stations at the other end of this one's unicast links. Links are symmetric.
    pub links: BTreeSet<PeerId>,
}

#[derive(Debug)]
pub(crate) struct Topology {
    pub stations: BTreeMap<PeerId, Station>,
    range: f64,
    max_links: usize,
}

impl Topology {
    pub fn new(config: &RadioConfig) -> Self {
        let max_links = match (config.medium, config.max_links) {
            (Medium::Broadcast, _) => 0,
            (_, 0) => usize::MAX,
            (_, limit) => limit,
        };
        Self { stations: BTreeMap::new(), range: 1.0 / f64::from(config.hop_count) + RANGE_TOLERANCE, max_links }
    }

    pub fn add_station(&mut self, id: PeerId, placement: Placement, rng: &mut impl Rng) {
        self.remove_station(id, rng);
        let antenna =
            Antenna { placement, range: self.range, is_disconnected: false, partition: None, degraded_loss: None };
        self.stations.insert(id, Station { antenna, fade: None, links: BTreeSet::new() });
        self.fill_links(id, rng);
    }

    pub fn remove_station(&mut self, id: PeerId, rng: &mut impl Rng) {
        let Some(station) = self.stations.remove(&id) else { return };
        for &neighbor in &station.links {
            self.set_link(id, neighbor, false);
        }
        for &neighbor in &station.links {
            self.fill_links(neighbor, rng);
        }
    }

    /// Links `id` to random stations with a free link. When there are none it splits random links in two, which keeps
    /// the graph connected and every other station's degree unchanged.
    fn fill_links(&mut self, id: PeerId, rng: &mut impl Rng) {
        let available = self.list_candidates(id).filter(|&other| self.count_free_links(other) > 0);
        for other in available.sample(rng, self.count_free_links(id).min(self.stations.len())) {
            self.set_link(id, other, true);
        }
        while self.count_free_links(id) >= 2 {
            let candidates: BTreeSet<PeerId> = self.list_candidates(id).collect();
            let splittable_links = candidates.iter().flat_map(|first| {
                self.stations[first].links.intersection(&candidates).map(move |second| (*first, *second))
            });
            let Some((first, second)) = splittable_links.choose(rng) else { return };
            self.set_link(first, second, false);
            self.set_link(id, first, true);
            self.set_link(id, second, true);
        }
    }

    /// Lists the stations that `id` could link to and has not.
    fn list_candidates(&self, id: PeerId) -> impl Iterator<Item = PeerId> {
        let own = &self.stations[&id];
        self.stations.iter().filter_map(move |(&other, station)| {
            (other != id && own.antenna.can_link(&station.antenna) && !own.links.contains(&other)).then_some(other)
        })
    }

    fn count_free_links(&self, id: PeerId) -> usize {
        self.max_links - self.stations[&id].links.len()
    }

    fn set_link(&mut self, first: PeerId, second: PeerId, is_linked: bool) {
        for (id, other) in [(first, second), (second, first)] {
            let Some(station) = self.stations.get_mut(&id) else { continue };
            if is_linked {
                station.links.insert(other);
            } else {
                station.links.remove(&other);
            }
        }
    }
}
