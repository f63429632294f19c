package transport

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// refusedClass replaces the echo of the traffic class if the client's identity has its share of the connections.
const refusedClass = 0xfe

var errTooManyConnections = errors.New("the server has too many connections with this certificate's identity: close some, or raise the server's RLIMIT_NOFILE (ulimit -n)")

func getDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, 1<<30))
}

// getClientConnectionLimit leaves half of the descriptors to files, handshakes, servers and admins.
func getClientConnectionLimit() int { return getDescriptorLimit() / 2 }

// acquireConnection counts a connection of peer, unless it returns an error. Only RoleClient has a limit.
func (s *Server) acquireConnection(peer Peer) (release func(), err error) {
	if peer.Role != RoleClient {
		return func() {}, nil
	}
	identity := peer.GetURI().String()
	if count, isAcquired := s.clientConnections.TryAcquire(identity, 1); !isAcquired {
		s.probeLimiter.Do(func() { s.startTask(s.closeDeadConnections) })
		return nil, fmt.Errorf("%s has %d connections: %w", identity, count, errTooManyConnections)
	}
	return sync.OnceFunc(func() { s.clientConnections.Release(identity, 1) }), nil
}
