// Tests the bindings on the JVM. Arguments: TEMPORARY_DIRECTORY HUDDLE_PROGRAM
package test

import huddle.HuddleGroup
import huddle.HuddleNode
import huddle.engine.EntryKind
import huddle.engine.ErrorClass
import huddle.engine.Guest
import huddle.engine.HuddleException
import huddle.engine.NextAction
import huddle.engine.Participant
import huddle.engine.Phase
import huddle.engine.PurchaseState
import huddle.engine.Request
import huddle.engine.ShareState
import huddle.engine.SubmissionState
import huddle.formatMoney
import huddle.formatOrderNumber
import huddle.getDefaultSettings
import huddle.parseAmount
import huddle.previewInvite
import huddle.verifyProof
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import kotlinx.coroutines.withTimeoutOrNull
import java.nio.file.Files
import java.nio.file.Path
import java.util.UUID

/** Bounds each test, so that a hang fails it. It is not a speed target. */
private const val TIMEOUT_MS: Long = 120_000
private const val POLL_INTERVAL_MS: Long = 50

private fun <T> assertEquals(expected: T, actual: T): Unit =
    check(expected == actual) { "expected $expected, got $actual" }

private inline fun assertFails(expectedCode: String, call: () -> Unit) {
    val error = runCatching(call).exceptionOrNull()
    check(error is HuddleException.Failed && error.code == expectedCode) { "expected $expectedCode, got $error" }
}

/** Repeats [query] until it neither returns null nor throws a retryable error. */
private suspend fun <T> pollValue(query: () -> T?): T {
    while (true) {
        try {
            query()?.let { return it }
        } catch (error: HuddleException.Failed) {
            if (error.errorClass != ErrorClass.RETRYABLE) throw error
        }
        delay(POLL_INTERVAL_MS)
    }
}

private suspend fun HuddleGroup.waitUntilApplied(id: String): ULong {
    val submission = waitForSubmission(id)
    check(submission.state == SubmissionState.APPLIED) { "expected an applied submission, got $submission" }
    return checkNotNull(submission.position)
}

private suspend fun HuddleGroup.applyRequest(request: Request): ULong =
    waitUntilApplied(submitRequest(UUID.randomUUID().toString(), request).id)

private suspend fun HuddleGroup.waitForBalance(expected: Long): Unit = watchChanges().use { watcher ->
    while (getBalance().finalBalance != expected) watcher.waitForChange()
}

private suspend fun formKitty(founder: HuddleNode, member: HuddleNode): List<HuddleGroup> {
    val founded = founder.createGroup(getDefaultSettings().copy(founderName = "Ann", creditLimit = 10_000u))
    val groups = listOf(founded, member.joinGroup(founded.createInvite(), "Zoë 🎪"))
    return groups.onEach { it.waitForPhase(listOf(Phase.VOTING)) }
}

private suspend fun testKitty(network: Network) {
    val (ann, zoe) = formKitty(network.openHostedNode(0u), network.openHostedNode(1u))
    assertEquals(listOf("Ann", "Zoë 🎪"), zoe.listMembers().map { it.name })
    assertEquals(emptyList(), zoe.listPendingJoins())
    assertEquals(null, zoe.exportConflictProof())

    val position = ann.applyRequest(Request.Split(1001u, zoe.listMembers().map { Participant(it.key, 1u) }, "Tent"))
    val request = pollValue { zoe.listPaymentRequests().singleOrNull() }
    assertEquals(position to 500uL, request.position to request.shares.single().amount)
    val paymentPosition = zoe.applyRequest(Request.PayRequest(position))
    val payment = ann.subscribeToHistory(paymentPosition).use { it.readNextEntry() }
    assertEquals(EntryKind.TRANSFER to 500uL, payment.kind to payment.amount)
    assertEquals(listOf(payment), ann.readHistory(paymentPosition + 1u, 1u, isDescending = true).entries)
    val split = ann.getPaymentRequest(position)
    assertEquals(1001uL to ShareState.PAID, split.total to split.shares.single().state)
    ann.applyRequest(Request.Refund(paymentPosition, 200u, ""))
    zoe.waitForBalance(-300)

    val receipt = pollValue { ann.exportReceipt(paymentPosition) }
    check("5.00 EUR" in verifyProof(receipt, ann.getId()))
    assertFails("invalid_proof") { verifyProof(receipt, "00".repeat(32)) }

    zoe.applyRequest(Request.Dissolve)
    pollValue { ann.listMembers().singleOrNull { it.hasDissolveVote } }
    val appointment = Request.AppointHost(zoe.getStatus().key)
    assertFails("invalid_argument") { ann.submitRequestByName("host", appointment, listOf("Bea")) }
    ann.waitUntilApplied(ann.submitRequestByName("host", appointment, listOf("zoë 🎪")).id)
    assertEquals(listOf(true, true), ann.listMembers().map { it.isHost })
    ann.applyRequest(Request.Dissolve)
    val statement = pollValue { zoe.exportStatement().takeIf { it.isClosed } }
    assertEquals(listOf(300L, -300L), statement.balances.map { it.balance })
    assertEquals("Ann" to 300uL, statement.payments.single().let { it.payee.name to it.amount })
    val (annHead, zoeHead) = listOf(ann, zoe).map { pollValue { it.getLogHeadAt(statement.logLength) } }
    assertEquals(annHead, zoeHead)
}

private fun runProgram(vararg command: String, expectedStatus: Int = 0): String {
    val process = ProcessBuilder(*command).redirectError(ProcessBuilder.Redirect.INHERIT).start()
    return process.inputStream.reader().readText().trim().also { assertEquals(expectedStatus, process.waitFor()) }
}

private suspend fun testDebtsAndContinuation(network: Network) {
    val nodes = listOf(0uL, 1uL, 2uL).map(network::openHostedNode)
    val (annNode, zoeNode, maxNode) = nodes
    val (ann, zoe) = formKitty(annNode, zoeNode)
    maxNode.joinGroup(ann.createInvite(), "Max").waitForPhase(listOf(Phase.VOTING))
    val participants = pollValue { ann.listMembers().takeIf { it.size == 3 } }.map { Participant(it.key, 1u) }
    ann.applyRequest(Request.SplitWithGuests(400u, participants, listOf(Guest("Dora", 1u)), "Tent"))
    pollValue { zoe.listPaymentRequests().singleOrNull { it.isExpense } }
    maxNode.stopNode()
    zoe.submitRequest("lunch", Request.Transfer(ann.getStatus().key, 700u, ""))
    val provisional = pollValue { annNode.getDebts(ann.getId()).takeIf { it.provisionalEntries.size == 1 } }
    val expected = mapOf("Ann" to 1000L, "Zoë 🎪" to -800L, "Max" to -100L, "Dora" to -100L)
    check(provisional.isProvisional)
    assertEquals(expected, provisional.positions.associate { it.party.name to it.net })

    val continuation = zoeNode.continueGroup(zoe.getId())
    assertEquals(continuation.getId(), zoeNode.continueGroup(zoe.getId()).getId())
    val debts = pollValue { zoeNode.getDebts(continuation.getId()).takeIf { it.carriedEntries.size == 1 } }
    assertEquals(expected, debts.positions.associate { it.party.name to it.net })
    continuation.applyRequest(checkNotNull(debts.expenses.single().cancelRequest))
    assertEquals(-700L, zoeNode.getDebts(zoe.getId()).positions.single { it.party.name == "Zoë 🎪" }.net)
}

private suspend fun testStall(network: Network, program: String) {
    val keyFile = "${network.directory}/issuer.key"
    val issuer = runProgram(program, "issuer", "create-key", keyFile)
    val stall = network.openUdpNode("stall").createGroup(getDefaultSettings().copy(name = "Tacos", issuer = issuer))
    val code = stall.createStallCode()
    assertEquals("Tacos" to true, previewInvite(code).let { it.settings.name to it.isStallCode })

    val customer = network.openUdpNode("customer")
    assertFails("invalid_invite") { customer.payStall(code, "Ada", "order-1", 1250u, "") }
    customer.addTicket(runProgram(program, "issuer", "ticket", "50", "--key", keyFile))
    repeat(2) { customer.payStall(code, "Ada", "order-1", 1250u, "").waitUntilApplied("order-1") }
    assertEquals(3750uL, customer.listTickets().single().remaining)
    stall.waitForBalance(1250)

    val options = arrayOf("--key", keyFile, "--group", stall.getId(), "--account", customer.getPublicKey())
    val group = customer.redeemTopUp("top-up-1", runProgram(program, "issuer", "top-up", "20", *options))
    group.waitForBalance(2000)
    group.leaveGroup()
    group.waitForPhase(listOf(Phase.LEFT))
}

private suspend fun testVendor(network: Network, program: String) {
    val keyFile = "${network.directory}/issuer.key"
    runProgram(program, "issuer", "create-key", keyFile)
    val (tillNode, staffNode, customer) = listOf("till", "staff", "customer").map(network::openUdpNode)
    val stall = tillNode.openStall(runProgram(program, "issuer", "vendor", "Tacos", "--key", keyFile))
    val staff = staffNode.joinGroup(stall.createInvite(), "Tia")
    staff.waitForPhase(listOf(Phase.FOLLOWING))
    val price = stall.createPriceCode(450u)
    customer.addTicket(runProgram(program, "issuer", "ticket", "50", "--key", keyFile))
    val preview = customer.previewCode(price.code)
    assertEquals(Triple("Tacos", true, 450uL), Triple(preview.settings.name, preview.isVerified, preview.price))

    assertFails("invalid_argument") { customer.payStall(price.code, "", "order-1", 1u, "") }
    val position = customer.payStall(price.code, "", "order-1", 450u, "").waitUntilApplied("order-1")
    val sale = pollValue { staff.readSales(0u, 10u, isDescending = false).entries.singleOrNull() }
    assertEquals(position to price.reference, sale.position to sale.reference)
    assertEquals("042", formatOrderNumber(1042u))
    staff.applyRequest(Request.Refund(position, 50u, ""))
    customer.getGroup(stall.getId()).endSleep()
    pollValue { customer.listTickets().singleOrNull { it.remaining == 4600uL } }
    val purchase = customer.listPurchases().purchases.single()
    assertEquals(PurchaseState.PAID to 50uL, purchase.state to purchase.refundedAmount)
    assertEquals(NextAction.SCAN_STALL, customer.getCustomerSummary().nextAction)
    verifyProof(customer.exportSaleReceipts(isReturnedOnly = true).single(), stall.getId())

    tillNode.stopNode()
    assertEquals(stall.getId(), staffNode.reopenStall(staff).getStatus().stall?.previousGroup)
    assertEquals(listOf(staffNode.reopenStall(staff).getId()), staffNode.listKnownStalls(staff))
    assertEquals(0, staffNode.listUnsyncedGroups().size)

    staff.leaveGroup()
    assertEquals(true, staff.getStatus().hasUnconfirmedCopy)
    assertFails("unconfirmed_copy") { staffNode.deleteGroup(staff.getId(), shouldDiscardRecords = true) }
    staffNode.deleteGroup(staff.getId(), shouldDiscardLastCopy = true)
}

private suspend fun testFailover(network: Network, program: String) {
    val keyFile = "${network.directory}/issuer.key"
    runProgram(program, "issuer", "create-key", keyFile)
    val (tillNode, staffNode, customer) = listOf("till", "staff", "customer").map(network::openUdpNode)
    val stall = tillNode.openStall(runProgram(program, "issuer", "vendor", "Tacos", "--key", keyFile))
    val staff = staffNode.joinGroup(stall.createInvite(), "Tia")
    staff.waitForPhase(listOf(Phase.FOLLOWING))
    val code = stall.createStallCode()
    customer.addTicket(runProgram(program, "issuer", "ticket", "50", "--key", keyFile))
    tillNode.stopNode()
    val visit = customer.payStall(code, "", "order-1", 450u, "", isNewId = true)
    visit.waitUntilApplied("order-1")
    val failover = staffNode.findServingStall(staff)
    assertEquals(failover.getId(), visit.getSubmission("order-1").failoverGroupId)
    assertEquals(stall.getId(), failover.getStatus().stall?.failoverFor)
    failover.waitForBalance(450)
}

private suspend fun testLateSale(network: Network, program: String) {
    val keyFile = "${network.directory}/issuer.key"
    runProgram(program, "issuer", "create-key", keyFile)
    val (tillNode, sellerNode, customer) = listOf(0uL, 1uL, 2uL).map(network::openHostedNode)
    val stall = tillNode.openStall(runProgram(program, "issuer", "vendor", "Tacos", "--key", keyFile))
    val seller = sellerNode.joinGroup(stall.createInvite(), "Tia")
    seller.waitForPhase(listOf(Phase.FOLLOWING))
    val price = seller.createPriceCode(450u)
    customer.addTicket(runProgram(program, "issuer", "ticket", "50", "--key", keyFile))

    // The seller receives nothing until the deadline has passed.
    val transport = network.transports.remove(1uL)!!
    val position = customer.payStall(price.code, "", "order", 450u, "", timeoutS = 5u).waitUntilApplied("order")
    delay(8000)
    network.transports[1uL] = transport
    assertEquals(position, pollValue { seller.listLateSales().singleOrNull() }.position)
    assertEquals(true, seller.recordLateSaleDisplay(position).lateSale?.refundAtMs != null)
    assertEquals(true, seller.acceptLateSale(position).lateSale?.isAccepted)
    assertEquals(emptyList(), seller.listLateSales() + stall.listLateSales())
    assertFails("invalid_argument") { stall.acceptLateSale(position) }
}

private suspend fun testTicketChoiceAndBlocking(network: Network, program: String) {
    val keyFile = "${network.directory}/issuer.key"
    val issuer = runProgram(program, "issuer", "create-key", keyFile)
    val (tillNode, customer) = listOf("till", "customer").map(network::openUdpNode)
    val stall = tillNode.createGroup(getDefaultSettings().copy(issuer = issuer))
    val code = stall.createStallCode()
    val tickets = List(2) { customer.addTicket(runProgram(program, "issuer", "ticket", "50", "--key", keyFile)) }
    customer.payStall(code, "", "order-1", 700u, "", ticket = tickets[1].key).waitUntilApplied("order-1")
    assertEquals(listOf(5000uL, 4300uL), customer.listTickets().map { it.remaining })
    assertEquals(emptyMap(), customer.listTicketEvidence())

    val order = runProgram(program, "issuer", "block", tickets[1].key, "--key", keyFile)
    assertFails("invalid_argument") { stall.blockTicket(code) }
    pollValue { stall.blockTicket(order).takeIf { it } }

    tillNode.stopNode()
    val latecomer = network.openUdpNode("latecomer")
    latecomer.addTicket(runProgram(program, "issuer", "ticket", "50", "--key", keyFile))
    val group = latecomer.payStall(code, "", "order-2", 700u, "", timeoutS = 5u)
    val unsent = group.waitForSubmission("order-2")
    assertEquals(SubmissionState.PENDING, unsent.state)
    assertEquals(true to "lapsed", unsent.isWithdrawn to unsent.reason)
    assertEquals(listOf("order-2"), group.listWithdrawnSubmissions().map { it.id })
    assertEquals(emptyList(), group.listPendingSubmissions() + group.listFailedSubmissions())
}

private suspend fun testVendorBlocksAndStatement(network: Network, program: String) {
    val keyFile = "${network.directory}/issuer.key"
    val issuer = runProgram(program, "issuer", "create-key", keyFile)
    fun runIssuer(vararg arguments: String): String = runProgram(program, "issuer", *arguments, "--key", keyFile)
    fun writeFile(name: String, text: String): String = "${Files.writeString(network.directory.resolve(name), text)}"
    val (vendorsPath, listPath) = listOf("vendors.csv", "blocks.bin").map(network.directory::resolve)
    runIssuer("vendor", "--csv", writeFile("names.csv", "name\nTacos\n"), "--output", "$vendorsPath")
    val (tillNode, customer) = listOf("till", "customer").map(network::openUdpNode)
    val stall = tillNode.openStall(Files.readAllLines(vendorsPath).last().substringAfterLast(','))
    val (valid, blocked, listed, blockedLater) = List(4) { customer.addTicket(runIssuer("ticket", "50")).key }

    runIssuer("block-list", "--add", writeFile("stolen.csv", "ticket_key\n$listed\n"), "--output", "$listPath")
    val blockList = Files.readAllBytes(listPath)
    assertFails("invalid_argument") { tillNode.storeBlockList(blockList.copyOf(blockList.size - 1)) }
    assertFails("invalid_argument") { customer.storeBlockList(blockList) }
    tillNode.storeBlockList(blockList)
    val order = runIssuer("block", blocked)
    assertFails("invalid_argument") { tillNode.blockTicket(stall, "huddle-block:0") }
    pollValue { tillNode.blockTicket(stall, order).takeIf { it } }

    suspend fun payWithTicket(group: HuddleGroup, ticket: String): String? {
        val id = UUID.randomUUID().toString()
        val visit = customer.payStall(group.createStallCode(), "", id, 700u, "", ticket = ticket, isNewId = true)
        return visit.waitForSubmission(id).reason
    }
    assertEquals(listOf(null, "ticket_blocked"), listOf(valid, blocked).map { payWithTicket(stall, it) })
    assertEquals("ticket_blocked", payWithTicket(stall, listed))

    stall.applyRequest(Request.Dissolve)
    stall.waitForPhase(listOf(Phase.DISSOLVED))
    val challenge = runProgram(program, "issuer", "challenge")
    assertFails("invalid_argument") { tillNode.exportStatement(stall, "huddle-challenge:0") }
    // `settle` exits with 3 unless the statement signs its challenge.
    for ((signedChallenge, expectedStatus) in listOf(null to 3, challenge to 0)) {
        val statement = pollValue { tillNode.exportStatement(stall, signedChallenge).takeIf { it.isClosed } }
        assertEquals(700L, statement.balances.single().balance)
        val options = arrayOf("--issuer", issuer, "--vendors", "$vendorsPath", "--challenge", challenge)
        val path = writeFile("statement.json", statement.file)
        check("7.00" in runProgram(program, "settle", path, *options, expectedStatus = expectedStatus))
    }

    // A block that is entered at a closed stall applies at the next one.
    assertEquals(true, tillNode.blockTicket(stall, runIssuer("block", blockedLater)))
    val nextStall = tillNode.reopenStall(stall)
    assertEquals("ticket_blocked", payWithTicket(nextStall, blockedLater))
}

private suspend fun testTimeoutsAndDeletion(network: Network) {
    val founder = network.openHostedNode(0u)
    val group = founder.createGroup(getDefaultSettings().copy(currency = "JPY"))
    assertEquals(0u.toUByte(), group.getStatus().settings.decimalPlaces)
    assertEquals(Phase.VOTING, group.waitForPhase(listOf(Phase.VOTING)))
    assertEquals(Phase.VOTING, group.waitForPhase(listOf(Phase.VOTING), timeoutMs = 0u))
    assertFails("timeout") { group.waitForPhase(listOf(Phase.LEFT), timeoutMs = 10u) }
    group.subscribeToHistory(0u).use { subscription ->
        assertFails("timeout") { subscription.readNextEntry(timeoutMs = 10u) }
        val position = group.applyRequest(Request.Deposit(founder.getPublicKey(), 5u))
        assertEquals(position, subscription.readNextEntry().position)
    }

    network.isFailing = true
    val joiner = network.openHostedNode(1u)
    val join = joiner.joinGroup(group.createInvite(), "Ben")
    join.leaveGroup()
    join.waitForPhase(listOf(Phase.JOIN_WITHDRAWN))
    joiner.deleteGroup(join.getId())
    assertEquals(emptyList(), joiner.listGroups())
    assertEquals(false, join.watchChanges().use { it.waitForChange(timeoutMs = 10u) })

    assertFails("group_active") { founder.deleteGroup(group.getId(), shouldDiscardRecords = true) }
    group.applyRequest(Request.Dissolve)
    group.waitForPhase(listOf(Phase.DISSOLVED))
    assertFails("group_has_records") { founder.deleteGroup(group.getId()) }
    founder.deleteGroup(group.getId(), shouldDiscardRecords = true)
    assertFails("group_unavailable") { group.getBalance() }
}

private suspend fun testBackgroundAndRestart(network: Network) {
    val (payerNode, payeeNode) = listOf(0uL, 1uL).map(network::openHostedNode)
    val (payer, payee) = formKitty(payerNode, payeeNode)
    payeeNode.enterBackground()
    assertEquals(Phase.ASLEEP, payee.getStatus().phase)

    // The roster cannot shrink below min_voters, so the payer has no quorum.
    payer.submitRequest("ride", Request.Transfer(payeeNode.getPublicKey(), 700u, ""))
    assertEquals(null, withTimeoutOrNull(1000) { payer.waitForSubmission("ride") })
    assertFails("timeout") { payer.waitForSubmission("ride", timeoutMs = 10u) }
    coroutineScope {
        launch(start = CoroutineStart.UNDISPATCHED) {
            assertFails("group_unavailable") { payer.waitForSubmission("ride") }
        }
        payerNode.stopNode()
    }

    val restarted = network.openHostedNode(0u).listGroups().single()
    assertEquals(listOf("ride"), restarted.listPendingSubmissions().map { it.id })
    payeeNode.enterForeground()
    restarted.waitUntilApplied("ride")
    payee.waitForBalance(700)
}

private suspend fun testThrowingSender(network: Network) {
    val (payer, payee) = formKitty(network.openHostedNode(0u), network.openHostedNode(1u))
    network.isFailing = true
    payer.submitRequest("lunch", Request.Transfer(payee.getStatus().key, 100u, ""))
    pollValue { network.failedSendCount.get().takeIf { it > 0 } }
    network.isFailing = false
    payer.waitUntilApplied("lunch")
}

private fun testBadInput(network: Network) {
    val node = network.openHostedNode(0u)
    val transport = network.transports.getValue(0u)
    assertFails("directory_in_use") { network.openHostedNode(0u) }
    assertFails("invalid_argument") { HuddleNode.openHosted("${network.directory}/other", transport) }
    assertFails("invalid_argument") { HuddleNode.openUdp("${network.directory}/other", "bluetooth") }
    assertFails("invalid_invite") { node.joinGroup("huddle-invite:0", "Ben") }
    assertFails("invalid_argument") { node.addTicket("huddle-ticket:0") }
    assertFails("invalid_argument") { node.redeemTopUp("id", "huddle-topup:0") }
    assertFails("unknown_group") { node.getGroup("00".repeat(32)) }
    assertEquals(listOf(true, false), listOf(180, 181).map { transport.deliverFrame(1u, ByteArray(it)) })

    val group = node.createGroup(getDefaultSettings())
    val deposit = Request.Deposit(node.getPublicKey(), 1u)
    assertFails("invalid_argument") { group.submitRequest("id", deposit.copy(account = "not a key")) }
    assertFails("invalid_argument") { group.submitRequest("", deposit) }
    assertFails("invalid_argument") { runBlocking { group.waitForSubmission("") } }
    group.submitRequest("id", deposit)
    assertFails("submission_id_conflict") { group.submitRequest("id", deposit.copy(amount = 2u)) }

    assertEquals(8640uL, parseAmount("86,40", "EUR", 2u))
    assertFails("invalid_amount") { parseAmount("1,250", "EUR", 2u) }
    assertEquals(1250uL, parseAmount("1.250", "KWD"))
    assertEquals("-12.50 EUR", formatMoney(-1250, "EUR", 2u))
}

fun main(arguments: Array<String>): Unit = runBlocking {
    val (temporaryDirectory, program) = arguments
    val tests: Map<String, suspend (Network) -> Unit> = mapOf(
        "bad_input" to { testBadInput(it) },
        "kitty" to { testKitty(it) },
        "debts_and_continuation" to { testDebtsAndContinuation(it) },
        "stall" to { testStall(it, program) },
        "vendor" to { testVendor(it, program) },
        "failover" to { testFailover(it, program) },
        "late_sale" to { testLateSale(it, program) },
        "ticket_choice_and_blocking" to { testTicketChoiceAndBlocking(it, program) },
        "vendor_blocks_and_statement" to { testVendorBlocksAndStatement(it, program) },
        "timeouts_and_deletion" to { testTimeoutsAndDeletion(it) },
        "background_and_restart" to { testBackgroundAndRestart(it) },
        "throwing_sender" to { testThrowingSender(it) },
    )
    for ((name, test) in tests) {
        println("test $name")
        Network(Files.createTempDirectory(Path.of(temporaryDirectory), name)).use { network ->
            withTimeout(TIMEOUT_MS) { test(network) }
        }
    }
    println("kotlin: ${tests.size} passed, 0 failed")
}
