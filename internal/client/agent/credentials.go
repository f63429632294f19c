package agent

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

const maxCredentialFileSize = 16 << 20

// receiveCredentials lets the worker open its own files. In its mount namespace, their paths can name other files than in the agent's.
func receiveCredentials(socket *net.UnixConn, paths config.Credentials) (credentials engine.WorkerCredentials, err error) {
	request := fmt.Appendf(nil, "\x00%s\x00%s\x00%s\x00", paths.AuthorityFile, paths.CertificateFile, paths.KeyFile)
	if len(request) >= engineabi.TextCapacity {
		return credentials, fmt.Errorf("the paths of the credentials have %d bytes, expected fewer than %d with share=host", len(request), engineabi.TextCapacity)
	}
	if _, err := socket.Write(request); err != nil {
		return credentials, err
	}
	return readCredentials(socket, paths)
}

// readCredentials receives one packet with the worker's files. An error of the socket is a *net.OpError.
func readCredentials(socket *net.UnixConn, paths config.Credentials) (credentials engine.WorkerCredentials, err error) {
	_, files, err := receiveFiles(socket, make([]byte, 1), paths.AuthorityFile, paths.CertificateFile, paths.KeyFile)
	defer func() { err = errors.Join(err, closeFiles(files)) }()
	if err != nil {
		return credentials, err
	}
	contents := make([][]byte, len(files))
	for index, file := range files {
		// Unlike Read, ReadAt fails for a pipe or a terminal instead of waiting.
		if contents[index], err = io.ReadAll(io.NewSectionReader(file, 0, maxCredentialFileSize)); err != nil {
			return credentials, fmt.Errorf("load the credentials: %w", err)
		}
	}
	return engine.WorkerCredentials{
		AuthorityPEM: contents[0], Pair: security.KeyPair{Certificate: contents[1], Key: contents[2]},
		HasAgentFiles: isAtPath(files[1], paths.CertificateFile) && isAtPath(files[2], paths.KeyFile),
	}, nil
}

// receiveRenewals returns when the worker has closed its socket. After an unusable packet, the worker presents its files in a new session.
func (s *session) receiveRenewals() {
	for {
		credentials, err := readCredentials(s.socket, s.credentialPaths)
		if _, isClosed := errors.AsType[*net.OpError](err); isClosed {
			return
		} else if err != nil {
			s.cancel(err)
		} else {
			s.worker.RenewCredentials(credentials.Pair)
		}
	}
}

// receiveFiles reads a packet, which must have a descriptor for each of names. The caller closes the files, also after an error.
func receiveFiles(socket *net.UnixConn, packet []byte, names ...string) (packetSize int, files []*os.File, err error) {
	control := make([]byte, unix.CmsgSpace(4*len(names)))
	packetSize, size, _, _, err := socket.ReadMsgUnix(packet, control)
	if err != nil {
		return 0, nil, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:size]) // The kernel has written them.
	for _, message := range messages {
		descriptors, _ := unix.ParseUnixRights(&message) // A message of another type has none.
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), names[len(files)%len(names)]))
		}
	}
	if len(files) != len(names) {
		return packetSize, files, fmt.Errorf("the agent has received %d descriptors, expected %d: raise its RLIMIT_NOFILE (ulimit -n)", len(files), len(names))
	}
	return packetSize, files, nil
}

func closeFiles(files []*os.File) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// isAtPath reports whether path names file.
func isAtPath(file *os.File, path string) bool {
	own, _ := file.Stat()
	current, err := os.Stat(path)
	return err == nil && os.SameFile(own, current)
}
