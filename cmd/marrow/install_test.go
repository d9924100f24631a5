package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node/home"
)

// systemCommands replace those that need root or systemd. systemctl runs the unit's ExecStart, and a file named
// "mounted" marks a mount point.
var systemCommands = map[string]string{
	"useradd":    "",
	"chown":      "",
	"prometheus": `if command -v promtool; then promtool check config "$2"; fi`,
	"mountpoint": `test -e "$2/mounted"`,
	"systemctl": `
		if [ -e node.pid ] && [ "$1" != daemon-reload ]; then
			kill "$(cat node.pid)"; flock node.pid true; rm node.pid
		fi
		case $1 in enable | restart)
			exec 9>node.pid; flock 9
			$(sed -n 's/^ExecStart=//p' etc/systemd/system/marrow.service) >>node.log 2>&1 &
			echo $! >&9
		esac`,
}

// installRelease unpacks the archive into the workspace. The returned replacer has moved the system's paths there too.
func (w *workspace) installRelease() *strings.Replacer {
	var pairs []string
	for _, directory := range []string{"/usr/local/bin", "/etc/", "/var/lib/", "/backups/"} {
		pairs = append(pairs, directory, w.directory+directory)
	}
	relocator := strings.NewReplacer(pairs...)
	w.runScript("mkdir -p usr/local/bin etc/systemd/system var/lib/marrow-digests",
		"tar -xzf "+archivePath+" --strip-components 1 --wildcards '*/deploy'", "ln -s "+filepath.Dir(marrowPath)+" bin")
	for _, path := range []string{"deploy/install.sh", "deploy/marrow.service"} {
		w.writeFile(path, relocator.Replace(w.readFile(path)))
	}
	for name, script := range systemCommands {
		w.requireNoError(os.WriteFile(w.resolvePath("usr/local/bin/"+name), []byte("#!/bin/sh -e\n"+script+"\n"), 0o755))
	}
	w.environment = append(w.environment, "PATH="+w.resolvePath("usr/local/bin")+":"+os.Getenv("PATH"))
	w.Cleanup(func() {
		stop := exec.Command("usr/local/bin/systemctl", "stop") // The test's context has ended.
		stop.Dir = w.directory
		w.requireNoError(stop.Run())
	})
	return relocator
}

func TestInstallationPage(t *testing.T) {
	c := startCluster(t, 1)
	c.environment = nil
	relocator, basePort := c.installRelease(), c.findBasePort(2)
	blocks := c.readShellBlocks("operations.md", home.DefaultAPIPort)
	apiAddress, peerAddress := fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1)
	runBlock := func(index int) string {
		return c.runScript(relocator.Replace(strings.NewReplacer(
			"HASH", c.network.Genesis.Hash().String(), "$RUNNING_NODE", c.urls[0], " --token-file running.token --ca running.crt", "",
			"--api-listen :7600", "--api-listen "+apiAddress+" --peer-listen "+peerAddress,
			"a.acme.example:7601,b.acme.example:7601", peerAddress, "--deposit 20000", "--deposit 100", "owner.key", "members/member0.key",
		).Replace(blocks[index])))
	}
	script := c.resolvePath("deploy/install.sh")
	c.requireSubstrings(c.runProgram(1, script, "init").stderr, "is not a mount point")
	c.requireEqual("files after a refusal", c.runScript("ls var/lib etc/systemd/system | grep marrow"), "marrow-digests\n")
	c.writeFile("var/lib/marrow-digests/mounted", "")
	c.requireSubstrings(c.runProgram(1, script, "init", "--genesis", "genesis.json", "--hash", strings.Repeat("0", 64)).stderr, "do not use it")
	c.requireSubstrings(runBlock(0), "digest store directory", "Wrote and verified")
	c.requireSubstrings(c.runProgram(1, script, "init").stderr, "already has a node")
	c.requireSubstrings(runBlock(2), "Wrote")
	c.requireSubstrings(c.readFile("etc/marrow-prometheus/prometheus.yml"), "scheme: https", `- "b.acme.example:7600"`)

	// The second host has an empty volume, and here the ports of the first.
	c.runScript("systemctl stop marrow", "rm -r var/lib/marrow var/lib/marrow-digests/*")
	c.requireSubstrings(c.runProgram(1, script, "restore", "backups/first").stderr, "is not a mount point")
	c.writeFile("var/lib/marrow-digests/mounted", "")
	c.requireSubstrings(runBlock(1), "Restored and verified", "registered; digest store directory")

	c.runScript("echo '# changed' >> etc/systemd/system/marrow.service")
	c.requireSubstrings(c.runProgram(0, script, "upgrade").stdout, "registered; digest store directory")
	c.requireSubstrings(c.readFile("etc/systemd/system/marrow.service.previous"), "# changed")
}
