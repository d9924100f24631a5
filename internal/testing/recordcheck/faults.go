package main

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// faultKind describes one value of -faults.
type faultKind struct {
	inject func(node int, hold time.Duration)
	// losesHistory is set if the node can lose blocks that others have pruned.
	losesHistory bool
}

var faultKinds = map[string]faultKind{
	"kill":            {inject: killNode},
	"term":            {inject: terminateNode},
	"pause":           {inject: pauseNode},
	"kill-all":        {inject: func(int, time.Duration) { killAllNodes(); restartNodes(rand.Perm(firstColdHost)...) }},
	"isolate":         {inject: isolateNode},
	"one-way":         {inject: blockOneDirection},
	"split":           {inject: func(_ int, hold time.Duration) { splitNetwork(-1, hold) }},
	"halt":            {inject: haltNetwork},
	"bridge":          {inject: splitNetwork},
	"misbehave":       {inject: misbehave},
	"write-error":     {inject: failWrites},
	"failover":        {inject: failOver},
	"reboot":          {inject: rebootNode},
	"power-cut":       {inject: func(_ int, hold time.Duration) { cutPower(nil, hold) }},
	"mass-restore":    {inject: restoreSeveralNodes},
	"second-hosts":    {inject: runSecondHosts},
	"store-outage":    {inject: failDigestStore},
	"restore":         {inject: restoreNode, losesHistory: true},
	"restore-command": {inject: restoreByCommand, losesHistory: true},
	"foreign-restore": {inject: restoreFromPeer, losesHistory: true},
	"reconfigure":     {inject: reconfigureNode, losesHistory: true},
	"erase":           {inject: eraseNode, losesHistory: true},
	"crash-loop":      {inject: crashRepeatedly, losesHistory: true},
	"corrupt":         {inject: corruptNode, losesHistory: true},
	"transport-key": {
		inject: func(node int, _ time.Duration) { replaceKeys(node%pairPrimary, false) },
	},
	"vote-key": {
		inject: func(node int, _ time.Duration) { replaceKeys(node%pairPrimary, true) },
	},
	"archive-outage": {inject: stopArchiveNodes},
	"archive-damage": {inject: damageArchive, losesHistory: true},
	"archive-list":   {inject: proposeArchiveNodes},
}

var (
	// faultEndTime is in Unix milliseconds, or 0 during a fault.
	faultEndTime atomic.Int64
	// requestedErasures has nodes that have just answered "stored".
	requestedErasures = make(chan int, genesisValidatorCount)
)

func listFaultKinds() []string {
	if *faultList == "all" {
		return slices.Sorted(maps.Keys(faultKinds))
	}
	return strings.Split(*faultList, ",")
}

func injectFault() {
	faultEndTime.CompareAndSwap(0, time.Now().UnixMilli())
	name, node, hold := pickRandom(listFaultKinds()), rand.IntN(firstColdHost), rand.N(*maxFaultDuration)
	if drawPercent(35) {
		node = int(focusNode.Load()) % firstColdHost
	}
	if name == "archive-damage" {
		node %= max(1, *archiveCount)
	}
	select {
	case erased := <-requestedErasures:
		if slices.Contains(listFaultKinds(), "erase") {
			name, node = "erase", erased%firstColdHost
		}
	case <-time.After(rand.N(3 * time.Second)):
	}
	upgradeDueNodes()
	kind, isKnown := faultKinds[name]
	if !isKnown {
		return
	}
	if kind.losesHistory && !canLoseHistory(node) {
		addCount("skipped faults", 1)
		return
	}
	if drawPercent(30) {
		createBackup(rand.IntN(firstColdHost))
	}
	logEvent("fault %s node=%d hold=%v height=%d", name, node, hold.Round(time.Millisecond), tipHeight.Load())
	addCount("fault "+name, 1)
	if isMixed() {
		addCount("faults among both releases", 1)
	}
	focusNode.Store(int64(node))
	faultEndTime.Store(0)
	kind.inject(node, hold)
}

func killNode(node int, hold time.Duration) {
	stopNode(node, syscall.SIGKILL)
	time.Sleep(hold)
	restartNodes(node)
}

func terminateNode(node int, _ time.Duration) {
	stopNode(node, syscall.SIGTERM)
	restartNodes(node)
}

// reconfigureNode restarts a node with or without one of its optional settings.
func reconfigureNode(node int, _ time.Duration) {
	target := &instances[node]
	setting := pickRandom([]*bool{&target.keepsAllIDs, &target.omitsDigestStore, &target.omitsArchive})
	*setting = !*setting
	logEvent("  keep_all_ids=%v, without digest_store=%v, without archive=%v",
		target.keepsAllIDs, target.omitsDigestStore, target.omitsArchive)
	target.isCandidate.Store(true)
	terminateNode(node, 0)
}

func rebootNode(node int, hold time.Duration) {
	stopNode(node, syscall.SIGKILL)
	clearTmpfs(node)
	time.Sleep(hold / 2)
	restartNodes(node)
}

func pauseNode(node int, hold time.Duration) {
	instances[node].isAvailable.Store(false)
	defer instances[node].isAvailable.Store(true)
	_ = instances[node].process.Signal(syscall.SIGSTOP)
	time.Sleep(hold)
	_ = instances[node].process.Signal(syscall.SIGCONT)
}

func failOver(int, time.Duration) {
	active, standby := pairPrimary, pairSecondary
	if instances[standby].getState() == "active" {
		active, standby = standby, active
	}
	stopNode(active, syscall.SIGKILL)
	waitUntil(12*time.Second, func() bool { return instances[standby].getState() == "active" })
	restartNodes(active)
}

// misbehave runs one validator with behaviors that are not slashable.
func misbehave(node int, hold time.Duration) {
	node %= pairPrimary
	behavior := pickRandom(
		[]string{"two_blocks", "forged_transfers", "bad_signatures", "withhold", "stall", "flood_invalid"},
	)
	logEvent("  %s on node %d", behavior, node)
	stopNode(node, syscall.SIGTERM)
	startNode(node, "--misbehave", behavior)
	isMisbehaving.Store(true)
	time.Sleep(hold + 4**slot)
	terminateNode(node, 0)
	// Peers ignore a node for 32 slots after an invalid signature.
	time.AfterFunc(32**slot, func() { isMisbehaving.Store(false) })
}

// isMisbehaving suspends the deadlines, which are probabilistic against Byzantine leaders.
var isMisbehaving atomic.Bool

// failDigestStore makes a persistent store unavailable or empty, with or without a reboot.
func failDigestStore(node int, hold time.Duration) {
	if *persistentStoreCount == 0 {
		return
	}
	node %= *persistentStoreCount
	store, startHeight := getDigestStore(node), tipHeight.Load()
	instances[node].isCandidate.Store(true)
	must(0, os.Rename(store, store+".offline"))
	time.Sleep(hold)
	needsRestart := drawPercent(40)
	if needsRestart {
		stopNode(node, syscall.SIGKILL)
		if drawPercent(50) {
			clearTmpfs(node)
		}
		startNode(node)
		time.Sleep(hold / 2)
	}
	if drawPercent(30) {
		must(0, os.RemoveAll(store+".offline"))
		must(0, os.Mkdir(store, 0o700))
	} else {
		must(0, os.Rename(store+".offline", store))
	}
	time.Sleep(4 * *slot)
	waitUntilRecovered(node, startHeight)
}

func setBlockedLinks(isCut func(from, to int) bool) {
	for from := range instanceCount {
		for to := range instanceCount {
			isBlocked[from][to].Store(isCut != nil && isCut(from, to))
		}
	}
}

func blockLinks(hold time.Duration, isCut func(from, to int) bool) {
	setBlockedLinks(isCut)
	time.Sleep(hold)
	setBlockedLinks(nil)
}

// haltNetwork cuts every link until most open payments are past their deadlines.
func haltNetwork(_ int, hold time.Duration) {
	blockLinks(hold+maxHoldSlots**slot, func(int, int) bool { return true })
}

func isolateNode(node int, hold time.Duration) {
	blockLinks(hold, func(from, to int) bool { return from == node || to == node })
}

func blockOneDirection(node int, hold time.Duration) {
	isInbound := drawPercent(50)
	blockLinks(hold, func(from, to int) bool { return (isInbound && to == node) || (!isInbound && from == node) })
}

// splitNetwork cuts the links between two random halves, except those of bridgeNode.
func splitNetwork(bridgeNode int, hold time.Duration) {
	sides := rand.Perm(instanceCount)
	blockLinks(
		hold,
		func(from, to int) bool { return sides[from]%2 != sides[to]%2 && from != bridgeNode && to != bridgeNode },
	)
}

// runSecondHosts starts copies of the homes of up to half of the stake, each across a partition from its primary.
func runSecondHosts(_ int, hold time.Duration) {
	confirmationMutex.Lock()
	defer confirmationMutex.Unlock()
	primaries, startHeight := rand.Perm(coldHostCount)[:1+rand.IntN(coldHostCount)], tipHeight.Load()
	var isOnSecondSide [instanceCount]bool
	secondSidePercent := pickRandom([]int{50, 100})
	for node := range firstColdHost {
		isOnSecondSide[node] = !slices.Contains(primaries, node) && drawPercent(secondSidePercent)
	}
	for _, primary := range primaries {
		isOnSecondSide[firstColdHost+primary] = true
		must(0, os.RemoveAll(getHome(firstColdHost+primary)))
		_, _ = runCommand("cp", "-a", getHome(primary), getHome(firstColdHost+primary)) // Files can vanish during the copy.
		instances[primary].isCandidate.Store(true)
		instances[firstColdHost+primary].usesPreviousRelease.Store(instances[primary].usesPreviousRelease.Load())
	}
	logEvent("  copies of %v, second side %v", primaries, isOnSecondSide)
	hasSecondHosts.Store(true)
	defer hasSecondHosts.Store(false)
	setBlockedLinks(func(from, to int) bool { return isOnSecondSide[from] != isOnSecondSide[to] })
	for _, primary := range primaries {
		startNode(firstColdHost + primary)
	}
	focusNode.Store(int64(firstColdHost + primaries[0]))
	time.Sleep(hold + 8**slot)
	setBlockedLinks(nil)
	time.Sleep(hold / 2)
	focusNode.Store(int64(primaries[0]))
	// The copies may have taken over. A takeover needs over half of the stake to stay registered, so they stop in turn.
	for _, primary := range primaries {
		stopNode(firstColdHost+primary, syscall.SIGKILL)
		clearTmpfs(firstColdHost + primary)
		must(0, os.RemoveAll(getHome(firstColdHost+primary)))
		waitUntil(time.Minute, func() bool { return instances[primary].getState() == "active" })
		waitUntilRecovered(primary, startHeight)
	}
}

// hasSecondHosts suspends the deadlines, because the driver does not know which host of a key is registered.
var hasSecondHosts atomic.Bool
