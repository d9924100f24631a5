package node

// ListHaltMarkerPaths lets a test clear tmpfs as a reboot does.
var ListHaltMarkerPaths = listHaltMarkerPaths
