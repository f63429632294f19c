package simulation

import "fmt"

// The seeds from domainSeedOffset to purgeSeedOffset have failure domains of unequal sizes, and relabel their nodes.
const domainSeedOffset, seedsPerDomainSeed = 750_000_000, 8

func addUnevenDomains(createSettings func(generator) settings) func(generator) settings {
	return func(random generator) settings {
		drawn := createSettings(random)
		drawn.HasRelabeling, drawn.NodeCount = true, drawElement(random, 3, 5, 6, 7)
		if letters := drawElement(random, "abcaaabc", "abcabaab", "abcaaaaa"); random.drawBool(0.5) {
			drawn.Zones = letters
		} else {
			drawn.Racks = letters
		}
		return drawn
	}
}

// listLabelFaults returns the faults that put several members into one failure domain, or move replicas within one.
func listLabelFaults() []fault {
	return []fault{
		{"relabeling", prolongFault((*injector).relabelNode)},
		{"relabeling", prolongFault((*injector).relabelNode)},
		{"node drain", (*injector).drainNode},
		{"late replica", prolongFault((*injector).delayReplica)},
	}
}

// nodeLabels are the failure domains in the configuration of a node.
type nodeLabels struct{ zone, rack, host string }

// relabelNode restarts a node in other failure domains, or without its labels.
func (in *injector) relabelNode() func() {
	host, other := in.drawNode(), in.drawNode()
	// A label is replaced only by another, so the original host needs a name.
	original := nodeLabels{host.zone, host.rack, host.name}
	changed := drawElement(in.random, nodeLabels{}, nodeLabels{other.zone, other.rack, ""}, nodeLabels{host.zone, host.rack, "shared-" + host.zone})
	in.logger.Info("relabeling "+host.name, "labels", fmt.Sprint(changed))
	host.restartWithLabels(&changed)
	return func() { host.restartWithLabels(&original) }
}

// restartWithLabels leaves a stopped node stopped.
func (h *nodeHost) restartWithLabels(labels *nodeLabels) {
	h.mutex.Lock()
	h.changedLabels = labels
	h.mutex.Unlock()
	if h.getProcess() != nil {
		h.killProcess()
		h.startProcess()
	}
}
