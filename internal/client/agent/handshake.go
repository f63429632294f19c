package agent

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

func getPeer(socket *net.UnixConn) (peer *unix.Ucred, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	return peer, cmp.Or(controlErr, err)
}

// isDisconnected asks the kernel, which knows of a worker's end before any other process does.
func isDisconnected(socket *net.UnixConn) (isClosed bool) {
	raw, err := socket.SyscallConn()
	return err != nil || raw.Control(func(descriptor uintptr) {
		events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
		_, _ = unix.Poll(events, 0) // A signal fails it only if no event is ready.
		isClosed = events[0].Revents != 0
	}) != nil || isClosed
}

// receiveSessionRequest returns an error unless the worker may use this agent. It adds the worker's file to claims.
func receiveSessionRequest(socket *net.UnixConn, directory string, claims *claimFiles) (configPath string, processID int32, holder *claimFile, err error) {
	packet := make([]byte, 2*unix.PathMax)
	size, files, readErr := receiveFiles(socket, packet, "the worker's claims")
	defer func() { _ = closeFiles(files) }() // The lock must end with the worker.
	peer, err := getPeer(socket)
	if size == 0 || err != nil { // A packet of another version can lack the descriptor.
		return "", 0, nil, cmp.Or(readErr, err, io.EOF)
	}
	if int(peer.Uid) != os.Geteuid() {
		return "", 0, nil, fmt.Errorf("the process has user ID %d, expected the agent's", peer.Uid)
	}
	configPath, err = decodeSessionRequest(packet[:size])
	if err = cmp.Or(checkDirectory(directory), err, readErr); err == nil {
		holder, err = claims.addFile(getDescriptorPath(files[0]))
	}
	return configPath, peer.Pid, holder, err
}

func decodeSessionRequest(packet []byte) (configPath string, err error) {
	var request engineabi.SessionRequest
	if _, err := binary.Decode(packet, binary.NativeEndian, &request.Version); err == nil && request.Version != engineabi.AgentVersion {
		return "", fmt.Errorf("the library has version %d of the agent's interface, but the agent has version %d: install the picket of the library's release, and stop process %d",
			request.Version, engineabi.AgentVersion, os.Getpid())
	}
	size, err := binary.Decode(packet, binary.NativeEndian, &request)
	if err != nil {
		return "", fmt.Errorf("decode a session request of %d bytes: %w", len(packet), err)
	}
	configPath = string(packet[size:])
	// In another mount namespace, the path could name the configuration of another application.
	info, err := os.Stat(configPath)
	if err != nil {
		return "", fmt.Errorf("the agent cannot read the configuration: %w", err)
	}
	if status := info.Sys().(*syscall.Stat_t); status.Dev != request.ConfigDevice || status.Ino != request.ConfigInode {
		return "", fmt.Errorf("the path %q names another file for the agent, expected the same mounts in both processes", configPath)
	}
	return configPath, nil
}

// sendPacket sends value with the descriptors of files.
func sendPacket(socket *net.UnixConn, value any, files ...*os.File) error {
	var descriptors []int
	for _, file := range files {
		descriptors = append(descriptors, int(file.Fd()))
	}
	packet, err := binary.Append(nil, binary.NativeEndian, value)
	if err == nil {
		_, _, err = socket.WriteMsgUnix(packet, unix.UnixRights(descriptors...), nil)
	}
	return err
}
