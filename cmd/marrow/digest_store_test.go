package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/digeststore/postgrestest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestInitSelectsADigestStore(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("password", "hunter2\n")
	for flags, expected := range map[string]string{
		"digests":                      "is neither tmpfs",
		"../digests":                   "expected an absolute path",
		w.resolvePath("node/digests"):  "inside the home",
		"postgres://u:hunter2@db/main": "has a password",
		"tmpfs --digest-store-password-file password": "not a URL",
	} {
		output := w.runMarrow(2, "init --home node --digest-store "+flags)
		w.requireSubstrings(output.stderr, expected)
		w.requireEqual("a password in the error", strings.Contains(output.stderr, "hunter2"), false)
	}
	w.requireSubstrings(
		w.runMarrow(1, "init --home node --digest-store", w.resolvePath("unmounted/store")).stderr,
		"no such file",
	)
	w.runMarrow(1, "init --home node --digest-store postgres://u@db/main --digest-store-password-file missing")

	w.runMarrow(0, "init --home node --digest-store", w.resolvePath("digests"))
	w.requireEqual("mode", testnet.Must(os.Stat(w.resolvePath("digests"))).Mode(), "drwx------")
	w.runMarrow(0, "init --home other --digest-store postgres://u@db/main --digest-store-password-file password")
	config := testnet.Must(home.ReadConfig(w.resolvePath("other")))
	w.requireEqual(
		"store",
		config.DigestStore+" "+config.DigestStorePasswordFile,
		"postgres://u@db/main "+w.resolvePath("password"),
	)
}

func TestConfirmationNamesAStoreThatWasRemovedFromTheConfiguration(t *testing.T) {
	c := startCluster(t, 1)
	const configPath = "nodes/0/config.toml"
	config, storeDirectory := c.readFile(configPath), t.TempDir()
	c.writeFile(configPath, fmt.Sprintf("digest_store = '%s'\n%s", storeDirectory, config))
	c.nodes[0].Stop()
	c.startNode(0)
	c.waitForStatus(c.urls[0], "Persistent stores: 100.0%")
	c.writeFile(configPath, config)
	c.cutPower(1)
	confirm := "confirm-intact --home nodes/0 " + c.waitForCode(c.urls[0])
	refusal := c.runMarrow(1, confirm).stderr
	c.requireSubstrings(refusal, "directory "+storeDirectory, "--erased-store ")
	c.runMarrow(1, confirm, "--erased-store", "unknown")
	c.runMarrow(0, confirm+refusal[strings.LastIndex(refusal, " --erased-store "):])
	c.waitForStanding(0, "registered")
}

// Three quarters of the stake return, which is too little for a mass restart.
func TestPostgreSQLStoreOutlastsAPowerCutAndItsOwnFailures(t *testing.T) {
	w := newWorkspace(t)
	server := postgrestest.StartServer(t)
	spec := devnet.Spec{Stakes: []string{"1", "1", "1", "1"}, ValidatorCount: 4, Slot: testSlot, DigestStore: server.URL}
	spec.BasePort = w.findBasePort(spec.CountPorts())
	network := testnet.Must(devnet.Create(w.directory, spec))
	w.writeFile("password", postgrestest.Password+"\n")
	for _, node := range network.Nodes {
		w.writeFile(
			node.Home+"/config.toml",
			"digest_store_password_file = '../../password'\n"+w.readFile(node.Home+"/config.toml"),
		)
	}
	c := w.startNetwork(network, marrowPath)
	const transfer = "transfer --to member1 --amount 1" + payerKey
	c.waitForStatus(c.urls[0], "Persistent stores: 100.0%")
	c.requireSubstrings(c.runMarrow(0, "validator list").stdout, "persistent")

	// The nodes return before their database.
	process.StopAll(c.nodes)
	server.Crash()
	c.cutPower(3)
	c.waitUntil(
		"node 0 waits for its store",
		func() bool { return strings.Contains(c.readFile("logs/node0.log"), "waits for its digest store") },
	)
	server.Start()
	c.runMarrow(0, transfer)
	c.startNode(3)
	c.waitForStanding(3, "registered")

	// One validator loses its login, and registers again with tmpfs.
	c.writeFile("password", "wrong "+postgrestest.Password)
	const disconnect = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'marrow' "
	c.requireNoError(
		server.Execute(disconnect + "AND pid = (SELECT min(pid) FROM pg_stat_activity WHERE application_name = 'marrow')"),
	)
	c.waitForStatus(c.urls[0], "Persistent stores: 75.0%")
	c.runMarrow(0, transfer)
	var outputs string
	for _, url := range c.urls {
		response, err := http.Get(url + "/metrics")
		c.requireNoError(err)
		outputs += c.readStatus(url) + c.runMarrow(0, "status --json --node", url).stdout
		outputs += string(testnet.Must(io.ReadAll(response.Body)))
		c.requireNoError(response.Body.Close())
	}
	c.requireSubstrings(
		outputs,
		"WARNING: the digest store fails",
		"SQLSTATE 28P01",
		`marrow_warning{code="digest_store_failing"} 1`,
	)
	c.writeFile("password", postgrestest.Password)
	c.waitForStatus(c.urls[0], "Persistent stores: 100.0%")

	// All validators lose the store at once, and resume their incarnations when it returns.
	server.Crash()
	c.waitForStatus(c.urls[0], "cannot be confirmed until its digest store answers")
	server.Start()
	c.runMarrow(0, transfer)

	// One validator's row returns to an earlier digest.
	c.requireNoError(server.Execute("CREATE TABLE backup AS SELECT * FROM marrow_digests LIMIT 1"))
	c.runMarrow(0, transfer)
	era := c.runJSON(0, "validator list")["era"]
	c.requireNoError(
		server.Execute(
			"UPDATE marrow_digests SET digest = backup.digest FROM backup WHERE marrow_digests.scope = backup.scope",
		),
	)
	c.waitUntil("that validator registers again", func() bool { return c.runJSON(0, "validator list")["era"] != era })
	c.waitForStatus(c.urls[0], "Registered stake: 100.0%, and 0.0% in candidates Persistent stores: 100.0%")
	c.runMarrow(0, transfer)
	c.requireFields(c.runJSON(0, "evidence list"), jsonObject{"penalties": []any{}})

	for nodeIndex := range c.nodes {
		outputs += c.readFile(fmt.Sprintf("logs/node%d.log", nodeIndex))
	}
	for _, credential := range []string{postgrestest.Password, postgrestest.User} {
		c.requireEqual("presence of "+credential, strings.Contains(outputs, credential), false)
	}
}
