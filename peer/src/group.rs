//! AlephBFT members on the radio model, in real time, since the library reads the system clock.

use std::time::Duration;

use aleph_bft::Recipient;
use anyhow::Result;
use huddle_bench::scenario::Scenario;
use huddle_radio::{Placement, Radio, RadioStatistics};
use huddle_types::{Destination, Instant, PeerId};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::member::{Member, Output, TransferIndex};

/// The first byte of a frame is its recipient's index, or this.
const EVERYONE: u8 = u8::MAX;

pub struct Group {
    members: Vec<Member>,
    outputs: UnboundedReceiver<(usize, Output)>,
    radio: Radio,
    origin: tokio::time::Instant,
    copy_count: usize,
    is_unit_started: Vec<bool>,
    /// A session starts with an all-to-all exchange that would fill the channel, so until then messages are free.
    radio_start: Instant,
    /// Each time at which a member finalized a transfer.
    pub finals: Vec<(TransferIndex, usize, Instant)>,
}

impl Group {
    pub fn start(scenario: &Scenario, unit_delay: Duration, copy_count: usize, radio_start: Instant) -> Result<Self> {
        let member_count = scenario.group.members;
        let (sender, outputs) = unbounded_channel();
        let mut radio = Radio::new(scenario.radio.clone(), scenario.seed)?;
        for index in 0..member_count {
            radio.add_station(Instant(0), PeerId(index as u64), Placement::spread_evenly(0, index, member_count));
        }
        Ok(Self {
            members: (0..member_count)
                .map(|index| Member::start(index, member_count, unit_delay, sender.clone()))
                .collect(),
            outputs,
            radio,
            origin: tokio::time::Instant::now(),
            copy_count,
            is_unit_started: vec![false; member_count],
            radio_start,
            finals: Vec::new(),
        })
    }

    pub fn get_time(&self) -> Instant {
        Instant(0) + self.origin.elapsed()
    }

    pub fn get_radio_statistics(&mut self) -> RadioStatistics {
        self.radio.get_statistics(self.get_time())
    }

    pub fn submit_transfer(&self, payer: usize, transfer: TransferIndex) -> Result<()> {
        Ok(self.members[payer].transfers.send(transfer)?)
    }

    pub async fn run_until(&mut self, end: Instant) -> Result<()> {
        while self.get_time() < end {
            let deadline = self.radio.poll_timeout().map_or(end, |timeout| timeout.min(end));
            let deadline = self.origin + (deadline - Instant(0));
            if let Ok(Some((index, output))) = tokio::time::timeout_at(deadline, self.outputs.recv()).await {
                self.handle_output(index, output)?;
            }
            let now = self.get_time();
            self.radio.handle_timeout(now);
            while let Some(delivery) = self.radio.poll_delivery(now) {
                self.deliver_frame(delivery.receiver.0 as usize, &delivery.payload)?;
            }
        }
        Ok(())
    }

    fn handle_output(&mut self, index: usize, output: Output) -> Result<()> {
        let now = self.get_time();
        match output {
            Output::UnitStarted => self.is_unit_started[index] = true,
            Output::Finalized(transfers) => {
                self.finals.extend(transfers.into_iter().map(|transfer| (transfer, index, now)))
            }
            Output::Message(recipient, message) => {
                let (address, is_new_unit) = match recipient {
                    Recipient::Everyone => (EVERYONE, std::mem::take(&mut self.is_unit_started[index])),
                    Recipient::Node(node) => (node.0 as u8, false),
                };
                let frame = [&[address], message.as_slice()].concat();
                if now < self.radio_start {
                    let mut receivers = (0..self.members.len()).filter(|&receiver| receiver != index);
                    return receivers.try_for_each(|receiver| self.deliver_frame(receiver, &frame));
                }
                for _ in 0..if is_new_unit { self.copy_count } else { 1 } {
                    self.radio.handle_transmit(now, PeerId(index as u64), Destination::Broadcast, &frame);
                }
            }
        }
        Ok(())
    }

    fn deliver_frame(&self, receiver: usize, frame: &[u8]) -> Result<()> {
        if frame[0] == EVERYONE || usize::from(frame[0]) == receiver {
            self.members[receiver].messages.send(frame[1..].to_vec())?;
        }
        Ok(())
    }
}
