//! Nodes follow changes of their host's network with no restart. Every device is a private network namespace, so no
//! datagram reaches a real interface. Needs `unshare`, `nsenter` and `ip`.

mod common;

use std::path::PathBuf;
use std::process::Stdio;

use common::{CommandOutput, PROGRAM, run_with_timeout, wait_until};
use huddle_api::{NodeLaunch, NodeProcess};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};

/// A network namespace, which lasts as long as this process in it.
struct Namespace(Child);

impl Namespace {
    /// Runs `unshare`, a command that ends with that program and its options.
    async fn create(unshare: &mut Command) -> Self {
        unshare.args(["--net", "sh", "-c", "ip link set lo up && echo && exec cat"]);
        let mut child = unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        run_with_timeout(child.stdout.as_mut().unwrap().read_u8()).await.expect("cannot create a network namespace");
        Self(child)
    }

    fn list_nsenter_arguments(&self) -> Vec<String> {
        let target = format!("--target={}", self.0.id().unwrap());
        [&target, "--user", "--net", "--preserve-credentials"].map(String::from).into()
    }

    fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(self.list_nsenter_arguments()).arg(program).kill_on_drop(true);
        command
    }

    async fn run_ip(&self, arguments: &str) {
        CommandOutput::capture(self.build_command("ip").args(arguments.split(' '))).await.expect_text(0);
    }
}

/// The bridges `wifi` and `uplink`, and the devices' directories.
struct Site {
    namespace: Namespace,
    directory: TempDir,
}

impl Site {
    async fn create() -> Self {
        let namespace = Namespace::create(Command::new("unshare").args(["--user", "--map-root-user"])).await;
        for bridge in ["wifi", "uplink"] {
            namespace.run_ip(&format!("link add {bridge} up type bridge mcast_snooping 0")).await;
        }
        Self { namespace, directory: TempDir::new().unwrap() }
    }

    async fn create_device(&self, name: &'static str) -> Device {
        let namespace = Namespace::create(&mut self.namespace.build_command("unshare")).await;
        Device { name, namespace, data_directory: self.directory.path().join(name), process: None }
    }

    /// Gives `device` the interface `name` on `bridge`.
    async fn attach_device(&self, device: &Device, name: &str, bridge: &str, address: &str) {
        let (port, pid) = (format!("{}-{name}", device.name), device.namespace.0.id().unwrap());
        self.namespace
            .run_ip(&format!("link add {port} up master {bridge} type veth peer name {name} netns {pid}"))
            .await;
        device.namespace.run_ip(&format!("link set {name} up")).await;
        device.set_address(name, address).await;
    }

    /// Starts Ann and Ben on `wifi` with no default route.
    async fn start_devices(&self, transports: [&str; 2]) -> [Device; 2] {
        let mut devices = [self.create_device("Ann").await, self.create_device("Ben").await];
        for (index, device) in devices.iter_mut().enumerate() {
            self.attach_device(device, "wlan0", "wifi", &format!("192.0.2.{}", index + 1)).await;
            device.start_node(transports[index]).await;
        }
        devices
    }

    /// Both members vote, so each payment needs traffic both ways.
    async fn form_group(&self, transports: [&str; 2]) -> [Device; 2] {
        let devices = self.start_devices(transports).await;
        devices[1].join_group(&devices[0].create_group().await).await;
        devices
    }
}

struct Device {
    name: &'static str,
    namespace: Namespace,
    data_directory: PathBuf,
    process: Option<NodeProcess>,
}

impl Device {
    async fn start_node(&mut self, transport: &str) {
        let mut launch = NodeLaunch::new("nsenter".as_ref(), &self.data_directory, transport);
        launch.arguments.splice(..0, self.namespace.list_nsenter_arguments().into_iter().chain([PROGRAM.to_owned()]));
        self.process = Some(NodeProcess::spawn(&launch).await.unwrap());
    }

    async fn set_address(&self, interface: &str, address: &str) {
        self.namespace.run_ip(&format!("address flush dev {interface}")).await;
        self.namespace.run_ip(&format!("address add {address}/24 dev {interface}")).await;
    }

    async fn run_command(&self, arguments: &str) -> CommandOutput {
        let mut command = self.namespace.build_command(PROGRAM);
        CommandOutput::capture(command.args(arguments.split(' ')).arg("--data-dir").arg(&self.data_directory)).await
    }

    async fn run_json(&self, arguments: &str) -> Value {
        self.run_command(&format!("{arguments} --json")).await.expect_json(0)
    }

    /// Returns an invite to the new group.
    async fn create_group(&self) -> String {
        self.run_json(&format!("create Camp --name {} --credit-limit 100", self.name)).await;
        self.create_invite().await
    }

    async fn create_invite(&self) -> String {
        self.run_json("invite").await["invite"].as_str().unwrap().to_owned()
    }

    async fn join_group(&self, invite: &str) {
        self.run_json(&format!("join {invite} --name {}", self.name)).await;
        wait_until(async || self.run_json("status").await["phase"] == "voting").await;
    }

    async fn pay_ann(&self) {
        self.run_json("pay Ann 1 --timeout 80").await;
    }
}

#[tokio::test]
async fn multicast_follows_an_interface_that_is_not_the_default_route() {
    let site = Site::create().await;
    let [_ann, ben] = &site.form_group(["multicast"; 2]).await;
    site.attach_device(ben, "eth0", "uplink", "198.51.100.5").await;
    ben.namespace.run_ip("route add default dev eth0").await;
    ben.pay_ann().await;

    ben.namespace.run_ip("link delete wlan0").await;
    site.attach_device(ben, "wlan0", "wifi", "192.0.2.2").await;
    ben.pay_ann().await;
    ben.set_address("wlan0", "192.0.2.77").await;
    ben.pay_ann().await;

    site.attach_device(ben, "eth1", "wifi", "192.0.2.78").await;
    for _ in 0..10 {
        ben.pay_ann().await;
    }
}

#[tokio::test]
async fn multicast_receives_on_a_lan_that_connects_after_twenty_other_interfaces() {
    let site = Site::create().await;
    let [_ann, mut ben] = site.form_group(["multicast"; 2]).await;
    ben.process.take().unwrap().kill().await.unwrap();
    ben.namespace.run_ip("link delete wlan0").await;
    for index in 0..20 {
        site.attach_device(&ben, &format!("eth{index}"), "uplink", &format!("198.18.{index}.1")).await;
    }
    ben.start_node("multicast").await;
    site.attach_device(&ben, "wlan0", "wifi", "192.0.2.2").await;
    ben.pay_ann().await;
}

#[tokio::test]
async fn node_starts_without_a_network_and_says_so() {
    for transports in [["multicast"; 2], ["multicast", "multicast:239.255.72.85:7285@192.0.2.2"], ["unicast"; 2]] {
        let site = Site::create().await;
        let [_ann, mut ben] = site.form_group(transports).await;
        ben.pay_ann().await;
        ben.process.take().unwrap().kill().await.unwrap();
        ben.namespace.run_ip("link set wlan0 down").await;
        ben.start_node(transports[1]).await;
        assert_eq!(ben.run_json("balance").await["final"], -100);
        let output = ben.run_command("pay Ann 1 --no-wait").await.expect_text(0);
        assert!(output.starts_with("Pending"), "{output}");
        wait_until(async || ben.run_command("status").await.stdout.contains("no network")).await;
        ben.namespace.run_ip("link set wlan0 up").await;
        ben.pay_ann().await;
        assert_eq!(ben.run_json("status").await["is_offline"], false);
        ben.set_address("wlan0", "192.0.2.77").await;
        ben.pay_ann().await;
    }
}

#[tokio::test]
async fn unicast_members_find_each_other_on_a_new_subnet() {
    let site = Site::create().await;
    let [ann, ben] = &site.form_group(["unicast", "unicast:0.0.0.0:7300"]).await;
    ann.set_address("wlan0", "203.0.113.1").await;
    ben.set_address("wlan0", "203.0.113.2").await;
    ben.pay_ann().await;
}

#[tokio::test]
async fn unicast_invite_without_an_address_works_on_a_shared_lan() {
    let other_port = "unicast:0.0.0.0:7300";
    for transports in [["unicast"; 2], [other_port; 2], ["unicast", other_port], ["unicast:[::]:7286"; 2]] {
        let site = Site::create().await;
        let [mut ann, mut ben] = [site.create_device("Ann").await, site.create_device("Ben").await];
        ann.start_node(transports[0]).await;
        let invite = ann.create_group().await;
        site.attach_device(&ann, "wlan0", "wifi", "192.0.2.1").await;
        site.attach_device(&ben, "wlan0", "wifi", "192.0.2.2").await;
        ben.start_node(transports[1]).await;
        ben.join_group(&invite).await;
        ben.pay_ann().await;
    }
}

#[tokio::test]
async fn dual_stack_unicast_uses_an_ipv4_lan() {
    for transport in ["unicast:[::]:7301", "unicast:0.0.0.0:7301"] {
        let site = Site::create().await;
        let [ann, ben] = &site.start_devices(["unicast:[::]:7300", transport]).await;
        ann.create_group().await;
        wait_until(async || ann.run_json("status").await["is_offline"] == false).await;
        ben.join_group(&ann.create_invite().await).await;
        ben.pay_ann().await;
    }
}

#[tokio::test]
async fn unicast_backfills_over_a_path_with_the_minimum_ipv6_mtu() {
    let site = Site::create().await;
    let [ann, ben] = &site.start_devices(["unicast"; 2]).await;
    site.namespace.run_ip("link set Ben-wlan0 mtu 1280").await;
    let invite = ann.create_group().await;
    for _ in 0..150 {
        ann.run_json("deposit 1").await;
    }
    ben.join_group(&invite).await;
    wait_until(async || ben.run_json("status").await["missing_entry_count"] == 0).await;
}

/// Bug 2149.
#[tokio::test]
async fn returning_unicast_customer_finds_a_till_at_a_new_address() {
    let site = Site::create().await;
    let [till, customer] = &site.start_devices(["unicast"; 2]).await;
    let key_path = site.directory.path().join("issuer.key");
    let run_issuer = async |arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command.arg("issuer").args(arguments.split(' ')).arg("--key").arg(&key_path);
        CommandOutput::capture(&mut command).await.expect_text(0).trim().to_owned()
    };
    CommandOutput::capture(Command::new(PROGRAM).args(["issuer", "create-key"]).arg(&key_path)).await.expect_text(0);
    till.run_json(&format!("stall open {}", run_issuer("vendor Tacos").await)).await;
    customer.run_json(&format!("ticket add {}", run_issuer("ticket 50").await)).await;
    let code = till.run_json("invite --stall").await["invite"].as_str().unwrap().to_owned();
    customer.run_json(&format!("buy {code} 1")).await;
    till.set_address("wlan0", "192.0.2.77").await;
    customer.run_json(&format!("buy {code} 1 --timeout 80")).await;
}

/// Bug 2152.
#[tokio::test]
async fn multicast_on_one_interface_receives_nothing_from_another() {
    let site = Site::create().await;
    let mut host = site.create_device("Ann").await;
    site.attach_device(&host, "wlan0", "wifi", "192.0.2.1").await;
    site.attach_device(&host, "eth0", "uplink", "198.51.100.1").await;
    host.start_node("multicast:239.255.72.85:7285@192.0.2.1").await;
    let (invite, _founder) = (host.create_group().await, host.process.take());
    for (name, address, expected_status) in [("Ben", "198.51.100.1", 4), ("Cleo", "192.0.2.1", 0)] {
        host.data_directory = site.directory.path().join(name);
        host.start_node(&format!("multicast:239.255.72.85:7285@{address}")).await;
        let timeout_s = if expected_status == 0 { 80 } else { 5 };
        host.run_command(&format!("join {invite} --name {name} --timeout {timeout_s}"))
            .await
            .expect_text(expected_status);
    }
}
