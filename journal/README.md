# Design journal

Each entry records one decision: the problem, the options with their figures, and what failed. [bugs/](bugs) has one file per bug, and [leads.md](leads.md) the suspicions without a test.

## Ordering and the DAG

- [Probing the quorum before a roster change](quorum-probes.md)
- [The baseline](baseline.md)
- [Figures of earlier releases](release-figures.md)
- [Early release of a block's slots](early-release.md)
- [A block time that can step back](block-time.md)
- [Representation and limits of the live DAG](live-dag.md)
- [Dissemination among dishonest members](dishonest-members.md)
- [The wire form of an event](event-wire-form.md)
- [Who votes at a stall, and how customers pay](who-votes.md)
- [Sizing roster changes](roster-changes.md)
- [Suspending silent voters](suspension.md)

## Radio and dissemination

- [Dozens of groups on one channel](shared-channel.md)
- [A channel that many large groups fill](crowded-channel.md)
- [One airtime scheduler](airtime-scheduler.md)
- [Channel estimation](channel-estimation.md)
- [Recovery without congestion collapse](congestion-collapse.md)
- [Repairing loss on a shared channel](coded-repair.md)
- [One kind of pull](pulls.md)
- [Floods, and the forks that they hid](floods.md)
- [The transport's queue, blocking pulls and answers by requester](transport-queue.md)
- [Sealing, messages and blobs](link-layer.md)
- [Broadcast over several hops](multi-hop.md)
- [Ranked relays over several broadcast hops](relays.md)
- [Unicast dissemination](unicast.md)
- [Closed-loop pulls, the hub and congestion control](unicast-hub.md)
- [Unicast media after the common puller](unicast-followers.md)
- [The pace of polls, and the load of direct links](unicast-polling.md)
- [Following the network](network-changes.md)

## Latency and cost

- [Where the time goes](where-the-time-goes.md)
- [Latency under churn](peak-latency.md)
- [From a join or wake to the first final payment](arrivals.md)
- [The backlog after a heal or a mass return](backlog-after-outages.md)
- [Where the time of a return goes](traces-of-returns.md)
- [Returns on a fast, lossy channel](returns-on-a-fast-channel.md)
- [Why payments to newcomers stayed unfinished](slow-joins.md)
- [What a quiet group costs](quiet-groups.md)
- [Refusing submissions under overload](overload.md)
- [Voters that are short of CPU](cpu-shortage.md)
- [A node's own lateness](read-horizon.md)
- [Where a node's CPU time goes](cpu-profile.md)
- [Lowering a node's CPU time and writes](node-cost.md)
- [What a node costs, and how it receives](phone-cost.md)
- [Group commit](group-commit.md)
- [The slowest payments on real radios](tail-latency.md)
- [Catch-up on a channel of many groups](crowded-catch-up.md)

## Customers and stalls

- [An order that the loss of a till interrupts](interrupted-orders.md)
- [Blocks, known stalls and their ends in the device store](device-facts.md)
- [When staff may delete a stall](saved-statements.md)
- [Refusing a blocked ticket without a block in the ledger](withheld-draws.md)
- [Customers without a ledger](light-customers.md)
- [The exchange between customers and tills](customer-exchange.md)
- [A customer's device](customer-device.md)
- [Making a purchase lapse](purchase-deadline.md)
- [Sales that become final after their deadline](late-sales.md)
- [Giving value back to a ticket](ticket-returns.md)
- [Draws that no entry holds](unknown-draws.md)
- [Vendor identity](vendor-identity.md)
- [Known stalls](known-stalls.md)
- [Forty stalls of four tills on one channel](small-stalls.md)
- [Till failover](till-failover.md)
- [Customers that only another customer connects](relayed-customers.md)

## Payments and settlement

- [The founder's transfers in a statement](founder-transfers.md)
- [Settlement by obligation](settlement-by-obligation.md)
- [Links between the groups of a kitty](links-between-groups.md)
- [Links that the ledger rejects](rejected-links.md)
- [Pending requests without a quorum](pending-requests.md)
- [Keeping every pending entry that a phone has shown](shown-entries.md)
- [Expenses, sleeping phones and continuations](kitties.md)
- [What the snapshot and the log hold](ledger-state.md)
- [Entries state their intent](entry-intent.md)
- [Binding a submission to its entry](submission-identity.md)
- [Only the log gives a result](submission-outcomes.md)
- [Refunds, receipts, ticket draws and what settlement pays](festival-money.md)
- [Settling what a member saw as final](final-means-paid.md)
- [When the operator's files are complete](final-statements.md)
- [Settling from partial and conflicting files](settlement-evidence.md)
- [Order files: control totals instead of detecting subtotals](order-files.md)
- [A parties-only receipt showed an archived party's whole account](archived-identities.md)
- [Revival in parts](revival-in-parts.md)
- [Nightly payouts and gate sales](payouts.md)
- [The collector and the block list](collector.md)

## Storage and recovery

- [Storage layout](storage.md)
- [The device store](device-store.md)
- [Older groups are read-only archives](archives.md)
- [Catch-up](catch-up.md)
- [Snapshots that take longer than the buffer covers](large-snapshots.md)
- [Keeping cheats from taking a member's server](cheats-and-catch-up.md)
- [Who may give up a copy of the log](log-replication.md)
- [When a restarted node may sign and report](restart-and-freshness.md)
- [Detecting a restored store](rollback-counter.md)
- [Recovering when the quorum needs a lost store](renewal.md)
- [Agreeing on a cut when a key has two devices](renewal-ballots.md)
- [Which devices may vouch for a renewal](renewal-threshold.md)

## Interfaces

- [What an output may replace](saved-files.md)
- [The local API and the speed of its operations](local-api.md)
- [Mobile bindings](mobile-bindings.md)
- [Reading QR codes](qr-decoder.md)
- [What the code assumes of its dependencies](dependencies.md)
- [Engine components](engine-components.md)

## Testing

- [Checks of the fixes to version 5](review-of-fixes-to-version-5.md)
- [Review of the site harness's corrections](review-of-the-site-harness.md)
- [Review of the tests that the flood and lateness work changed](review-of-flood-and-lateness-tests.md)
- [Review of the tests that the fixes to pending entries and payouts changed](review-of-fixes-to-pending-entries-and-payouts.md)
- [Review of the last changes to tests](review-of-the-last-test-changes.md)
- [One driver for processes and simulation](simulator.md)
- [Simulating whole devices](device-simulation.md)
- [The oracles' exemptions](oracle-exemptions.md)
- [The random campaign](campaign.md)
- [The emulator's delivery threads](emulator-threads.md)
- [A site without a coordinator](site-shards.md)
- [Measuring and checking customers without a ledger](benchmark-of-light-customers.md)
- [Independent promise check](promise-check.md)
- [Check of customers and kitties](check-of-customers-and-kitties.md)
- [Review of the changed tests, and of the arguments that no fix exists](review-of-changed-tests.md)
- [Review of the tests that version 5 changed](review-of-version-5-tests.md)
- [Review of the tests that customers without a ledger changed](review-of-customer-tests.md)
- [Check of the wallet, and of payments with a join or a wake](check-of-wallet-joins-and-wakes.md)
- [Check of till failover, payouts and quorum loss](check-of-failover-and-payouts.md)
- [Review of the tests that payouts, failover and the radio work changed](review-of-operator-and-radio-tests.md)
- [Check of deferred suspension and crowded channels](check-of-crowded-channels.md)
- [Check of kitties and till failover, in the wallet and in Kotlin](check-of-kitties-and-failover-in-wallet-and-kotlin.md)
- [Review of the tests that the congestion and browser work changed](review-of-congestion-and-browser-tests.md)
- [Tests of the situations that have broken similar systems](known-traps.md)
