package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
)

func getDataDirectory(node int) string { return filepath.Join(getHome(node), "data") }

func getBackupDirectory(node int) string { return getHome(node) + ".backup" }

// createBackup copies the data directory of a running node, so the copy can be inconsistent.
func createBackup(node int) {
	must(0, os.RemoveAll(getBackupDirectory(node)))
	_, _ = runCommand("cp", "-a", getDataDirectory(node), getBackupDirectory(node))
}

func recordDiskFault(node int) {
	instances[node].hasDamagedDisk.Store(true)
	instances[node].isCandidate.Store(true)
}

// restoreBackup leaves no data directory if the node has no backup.
func restoreBackup(node int) {
	recordDiskFault(node)
	must(0, os.RemoveAll(getDataDirectory(node)))
	_ = os.Rename(getBackupDirectory(node), getDataDirectory(node))
}

func restoreNode(node int, _ time.Duration) {
	stopNode(node, syscall.SIGKILL)
	if restoreBackup(node); drawPercent(50) {
		clearTmpfs(node)
	}
	restartNodes(node)
}

func eraseNode(node int, hold time.Duration) {
	must(0, os.RemoveAll(getBackupDirectory(node)))
	restoreNode(node, hold)
}

// restoreFromPeer gives a node the data of another member's node, which has kept other IDs, without its watermarks.
func restoreFromPeer(node int, hold time.Duration) {
	peer := (node + 1 + rand.IntN(firstColdHost-1)) % firstColdHost
	if instances[node].usesPreviousRelease.Load() && !instances[peer].usesPreviousRelease.Load() {
		addCount("skipped downgrades", 1)
		return
	}
	logEvent("  data of node %d", peer)
	must(0, os.RemoveAll(getBackupDirectory(node)))
	_, _ = runCommand("cp", "-a", getDataDirectory(peer), getBackupDirectory(node))
	must(0, os.RemoveAll(filepath.Join(getBackupDirectory(node), "watermarks")))
	restoreNode(node, hold)
}

// restoreByCommand follows the runbook's backup and restore.
func restoreByCommand(node int, hold time.Duration) {
	backup := filepath.Join(*directory, "command-backup")
	defer os.RemoveAll(backup)
	_, err := runCommand(getNodeProgram(node, "marrow"), "backup", backup, "--home", getHome(node))
	// The exit code 3 leaves a copy that lacks old blocks, and that can be restored.
	if exit, hasExited := errors.AsType[*exec.ExitError](err); err != nil && (!hasExited || exit.ExitCode() != 3) {
		// The command refuses a home whose earlier corruption the node has not found yet.
		logEvent("  %.600v", err)
		addCount("refused backups", 1)
		return
	}
	time.Sleep(hold)
	stopNode(node, syscall.SIGTERM)
	recordDiskFault(node)
	if _, err := runCommand(getNodeProgram(node, "marrow"), "restore", backup, "--home", getHome(node), "--replace"); err != nil {
		reportViolation("restore command", nil, "%v", err)
	}
	for _, path := range must(filepath.Glob(filepath.Join(getHome(node), "old-*"))) {
		must(0, os.RemoveAll(path))
	}
	restartNodes(node)
}

// crashRepeatedly kills a restored or erased node five times while it catches up.
func crashRepeatedly(node int, _ time.Duration) {
	stopNode(node, syscall.SIGKILL)
	restoreBackup(node)
	for range 5 {
		startNode(node)
		time.Sleep(rand.N(1500 * time.Millisecond))
		stopNode(node, syscall.SIGKILL)
	}
	restartNodes(node)
}

// failWrites limits the size of the node's files, so that writes are cut short or fail, as on a full disk.
func failWrites(node int, hold time.Duration) {
	target := &instances[node]
	target.isExitPlanned.Store(true)
	target.isAvailable.Store(false)
	target.isCandidate.Store(true)
	limit := rand.IntN(1 << rand.IntN(24))
	logEvent("  file size limit %d", limit)
	_, _ = runCommand("prlimit", "--pid", fmt.Sprint(target.process.Pid), fmt.Sprint("--fsize=", limit))
	select {
	case <-target.exited:
		addCount("exits after a write error", 1)
	case <-time.After(hold):
	}
	killNode(node, 0)
}

func corruptNode(node int, _ time.Duration) {
	stopNode(node, syscall.SIGKILL)
	recordDiskFault(node)
	damageFiles(getDataDirectory(node), 1+rand.IntN(4))
	restartNodes(node)
}

func damageFiles(root string, fileCount int) {
	var paths []string
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		// The file group-size exists only with -group-blocks.
		if err == nil && entry.Type().IsRegular() && entry.Name() != "group-size" {
			paths = append(paths, path)
		}
		return nil
	})
	for range min(fileCount, len(paths)) {
		path := pickRandom(paths)
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			continue
		}
		offset, action := rand.IntN(len(data)), pickRandom([]string{"delete", "delete", "flip", "zero", "truncate"})
		logEvent("  %s %s at %d of %d", action, strings.TrimPrefix(path, root), offset, len(data))
		switch action {
		case "delete":
			_ = os.Remove(path)
			continue
		case "flip":
			data[offset] ^= 4
		case "zero":
			clear(data[offset&^511 : min(len(data), offset&^511+pickRandom([]int{512, 4096, 32768}))])
		case "truncate":
			data = data[:offset&^63]
		}
		_ = os.WriteFile(path, data, 0o600)
	}
}

// restoreSeveralNodes restores up to half of the stake during a power cut of all.
func restoreSeveralNodes(_ int, hold time.Duration) {
	cutPower(rand.Perm(pairPrimary)[:1+rand.IntN(3)], hold)
}

// cutPower reboots all instances with old disks on staleNodes, and partitions the intact instances from those for hold.
func cutPower(staleNodes []int, hold time.Duration) {
	for _, node := range staleNodes {
		createBackup(node)
	}
	time.Sleep(6 * *slot)
	powerOffNodes()
	logEvent("  stale disks %v at height %d", staleNodes, tipHeight.Load())
	for _, node := range staleNodes {
		restoreBackup(node)
	}
	setBlockedLinks(
		func(from, to int) bool { return slices.Contains(staleNodes, from) != slices.Contains(staleNodes, to) },
	)
	healed := make(chan struct{})
	time.AfterFunc(hold, func() { setBlockedLinks(nil); close(healed) })
	restartNodes(rand.Perm(firstColdHost)...)
	<-healed
}

// replacedCount is the number of replaced vote keys. Instance i gets validator index genesisValidatorCount+i.
var replacedCount int

func getNodeID(node int) types.NodeID {
	switch {
	case node == observerInstance:
		return observerID
	case node < replacedCount:
		return types.NodeID(genesisValidatorCount + node)
	}
	return types.NodeID(node)
}

func readTransportKey(homeDirectory string) types.PublicKey {
	var file struct {
		PublicKey types.PublicKey `json:"public_key"`
	}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(homeDirectory, "transport.key"))), &file))
	return file.PublicKey
}

// replaceKeys replaces the keys of one instance, and then restores another instance to a backup from before that.
func replaceKeys(node int, isVoteKey bool) {
	if isVoteKey = isVoteKey && replacedCount < pairPrimary; isVoteKey {
		node = replacedCount
	}
	restoredNode, keyHome := (node+1+rand.IntN(pairPrimary-1))%pairPrimary, filepath.Join(
		*directory,
		"keys",
		generateID(),
	)
	createBackup(restoredNode)
	must(runCommand(getMarrowPath(), "init", "--home", keyHome))
	operation := types.Operation{
		Kind:         "replace_transport_key",
		Node:         getNodeID(node),
		TransportKey: readTransportKey(keyHome),
	}
	if isVoteKey {
		key := must(home.ReadValidatorKey(filepath.Join(keyHome, "validator.key")))
		operation.Kind = "replace_vote_key"
		operation.ValidatorKey, operation.ProofOfPossession = key.PublicKey(), key.ProvePossession()
	}
	instances[node].isCandidate.Store(true)
	if !executeOperation(findValidatorMember(types.NodeID(node)), operation) {
		logEvent("  %s of validator %d did not settle", operation.Kind, operation.Node)
		instances[node].isCandidate.Store(false)
		return
	}
	stopNode(node, syscall.SIGTERM)
	clearTmpfs(node)
	must(runCommand("cp", filepath.Join(keyHome, "transport.key"), getHome(node)))
	if isVoteKey {
		must(runCommand("cp", filepath.Join(keyHome, "validator.key"), getHome(node)))
		replacedCount++
	}
	restartNodes(node)
	waitUntil(time.Minute, func() bool { return instances[node].getState() == "active" })
	logEvent("  %s of node %d, restore of node %d", operation.Kind, node, restoredNode)
	restoreNode(restoredNode, 0)
}
