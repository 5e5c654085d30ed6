//! Joins at each stage of a leave.

use super::*;

/// How long a leave proceeds in range before the device loses contact.
const LEAVE_DURATIONS_MS: [u64; 10] = [0, 10, 20, 30, 50, 100, 200, 500, 1000, 1900];

impl Stall {
    fn start_leave(&mut self, device: usize, duration_ms: u64) {
        self.network.devices[device].engine.leave(self.network.now).unwrap();
        self.network.run_for(Duration::from_millis(duration_ms));
        assert_eq!(self.network.devices[device].engine.get_phase(), Phase::Leaving);
    }

    pub(super) fn rejoin_with_ticket(&mut self, device: usize) -> huddle_engine::Result<()> {
        let engine = &mut self.network.devices[device].engine;
        let status = engine.get_status(self.network.now);
        let admission = Admission::from_ticket(&status.group_id, &status.key, &self.wallet.list_tickets()[0].bearer);
        engine.rejoin(self.network.now, "", admission)
    }
}

#[test]
fn purchase_during_a_leave_applies() {
    for duration_ms in LEAVE_DURATIONS_MS {
        for (outage_s, is_restarted) in [(0, false), (10, false), (10, true)] {
            let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
            stall.complete_purchase("first", 100);
            stall.start_leave(1, duration_ms);
            stall.rejoin_with_ticket(1).unwrap();
            stall.submit_purchase("second", 200, None);
            stall.run_without(&[1], outage_s);
            if is_restarted {
                let disk = stall.network.devices.pop().unwrap().disk;
                stall.network.add_device(disk, Engine::open);
                stall.network.devices[1].engine.set_ticket_store(stall.wallet.clone());
            }
            assert_eq!(stall.wait_for_result("second"), "applied", "{duration_ms} {outage_s} {is_restarted}");
            stall.network.run_for(Duration::from_secs(20));
            assert_eq!(stall.network.devices[1].engine.get_phase(), Phase::Following);
            assert_eq!(stall.wallet.list_remaining(), [4700]);
        }
    }
}

#[test]
fn second_leave_prevails_over_a_join_during_the_first() {
    for duration_ms in LEAVE_DURATIONS_MS {
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        stall.start_leave(1, duration_ms);
        stall.rejoin_with_ticket(1).unwrap();
        stall.start_leave(1, 0);
        stall.network.wait_for_phase(1, Phase::Left);
    }
}

#[test]
fn leaving_voter_returns_with_an_invite_and_must_retry_with_a_ticket() {
    for duration_ms in LEAVE_DURATIONS_MS {
        for staff_count in [2, 5] {
            let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
            let invite = stall.network.devices[0].engine.create_invite(stall.network.now).unwrap();
            stall.start_leave(1, duration_ms);
            assert_eq!(stall.rejoin_with_ticket(1).unwrap_err().get_code(), "leave_pending");
            let (group, key) = (invite.genesis.compute_group_id(), crate::network::derive_key(1).get_public_key());
            let admission = Admission::from_invite(&group, &key, &invite.secret.unwrap());
            stall.network.devices[1].engine.rejoin(stall.network.now, "", admission).unwrap();
            stall.network.run_for(Duration::from_secs(20));
            assert_eq!(stall.network.devices[1].engine.get_phase(), Phase::Voting, "{duration_ms} {staff_count}");
            stall.complete_purchase("first", 100);
        }
    }
}
