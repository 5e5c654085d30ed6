// Joins a group of `huddle node` processes on this machine and pays one member. The program carries the frames itself,
// on loopback multicast, as an app would on Bluetooth or Wi-Fi Aware.
//
// Arguments: DATA_DIRECTORY MULTICAST_ADDRESS PORT INVITE PAYEE_NAME AMOUNT
package example

import huddle.FrameSender
import huddle.HostTransport
import huddle.HuddleNode
import huddle.Medium
import huddle.engine.Phase
import huddle.engine.Request
import huddle.engine.SubmissionState
import huddle.parseAmount
import kotlinx.coroutines.runBlocking
import java.net.DatagramPacket
import java.net.InetAddress
import java.net.InetSocketAddress
import java.net.MulticastSocket
import java.net.NetworkInterface
import java.util.UUID
import kotlin.concurrent.thread

private const val MAX_PAYLOAD_BYTES: Int = 1400

private class LoopbackLink(private val address: InetSocketAddress) : FrameSender {
    private val loopback: InetAddress = InetAddress.getByName("127.0.0.1")
    private val sendSocket: MulticastSocket = MulticastSocket(InetSocketAddress(loopback, 0))
    private val receiveSocket: MulticastSocket = MulticastSocket(address)

    init {
        sendSocket.networkInterface = NetworkInterface.getByInetAddress(loopback)
        receiveSocket.joinGroup(address, sendSocket.networkInterface)
    }

    // On a broadcast medium, every neighbor may overhear a frame for `peer`.
    override fun sendFrame(peer: ULong?, frame: ByteArray) {
        sendSocket.send(DatagramPacket(frame, frame.size, address))
    }

    fun receiveFrames(transport: HostTransport) {
        while (true) {
            val packet = DatagramPacket(ByteArray(MAX_PAYLOAD_BYTES), MAX_PAYLOAD_BYTES)
            receiveSocket.receive(packet)
            // On one machine, the source port identifies the neighbor.
            if (packet.port != sendSocket.localPort) {
                transport.deliverFrame(packet.port.toULong(), packet.data.copyOf(packet.length))
            }
        }
    }
}

private suspend fun joinAndPay(node: HuddleNode, invite: String, payeeName: String, amountText: String) {
    val group = node.joinGroup(invite, "Kotlin")
    val phase = group.waitForPhase(listOf(Phase.VOTING, Phase.HALTED, Phase.DISSOLVED))
    check(phase == Phase.VOTING) { "cannot join: ${group.getStatus().fault?.message ?: phase}" }

    val settings = group.getStatus().settings
    val amount = parseAmount(amountText, settings.currency, settings.decimalPlaces)
    val payee = group.listAccounts().accounts.single { it.name == payeeName }
    val id = UUID.randomUUID().toString()
    group.submitRequestByName(id, Request.Transfer(payee.key, amount, "Lunch"), listOf(payeeName))
    val submission = group.waitForSubmission(id)
    check(submission.state == SubmissionState.APPLIED) { "the payment had no effect: ${submission.reason}" }
    println("The payment to $payeeName is final at position ${submission.position}.")
}

fun main(arguments: Array<String>): Unit = runBlocking {
    val (dataDirectory, address, port) = arguments
    val (invite, payeeName, amountText) = arguments.drop(3)
    val link = LoopbackLink(InetSocketAddress(address, port.toInt()))
    val transport = HostTransport(Medium.BROADCAST, MAX_PAYLOAD_BYTES.toUShort(), link)
    thread(isDaemon = true) { link.receiveFrames(transport) }

    val node = HuddleNode.openHosted(dataDirectory, transport)
    try {
        joinAndPay(node, invite, payeeName, amountText)
        node.enterBackground()
    } finally {
        node.stopNode()
    }
}
