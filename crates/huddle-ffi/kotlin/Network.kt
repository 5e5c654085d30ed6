package test

import huddle.FrameSender
import huddle.HostTransport
import huddle.HuddleNode
import huddle.Medium
import java.nio.file.Path
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.atomic.AtomicInteger

/** Nodes in this process, on host-supplied unicast links with frames as small as Bluetooth's. */
class Network(val directory: Path) : AutoCloseable {
    /** While true, every send throws. */
    @Volatile var isFailing: Boolean = false
    val failedSendCount: AtomicInteger = AtomicInteger()
    val transports: MutableMap<ULong, HostTransport> = ConcurrentHashMap()
    private val nodes: MutableList<HuddleNode> = mutableListOf()

    private inner class Sender(private val source: ULong) : FrameSender {
        override fun sendFrame(peer: ULong?, frame: ByteArray) {
            check(!isFailing) { "send failure ${failedSendCount.incrementAndGet()}" }
            val receivers = transports.filterKeys { it != source && (peer == null || it == peer) }
            receivers.values.forEach { it.deliverFrame(source, frame) }
        }
    }

    fun openHostedNode(index: ULong): HuddleNode {
        val transport = HostTransport(Medium.UNICAST, 180u, Sender(index))
        val node = HuddleNode.openHosted("$directory/$index", transport, stateDirectory = "$directory/state")
        transports[index] = transport
        return node.also(nodes::add)
    }

    fun openUdpNode(name: String): HuddleNode =
        HuddleNode.openUdp("$directory/$name", "unicast:127.0.0.1:0", stateDirectory = "$directory/state")
            .also(nodes::add)

    override fun close(): Unit = nodes.forEach(HuddleNode::stopNode)
}
