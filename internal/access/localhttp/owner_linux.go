package localhttp

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

// overflowUID is what the kernel reports for every owner outside our user namespace.
const overflowUID = 65534

// A socketID is inet_diag_sockid of sock_diag(7). Its ports are big-endian.
type socketID struct {
	LocalPort, RemotePort [2]byte
	LocalIP, RemoteIP     [16]byte
	Interface             uint32
	Cookie                uint64
}

// A diagRequest is inet_diag_req_v2 with its netlink header.
type diagRequest struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	ID                              socketID
}

// A diagReply is inet_diag_msg with its netlink header.
type diagReply struct {
	Header                         unix.NlMsghdr
	Family, State, Timer, Retries  uint8
	ID                             socketID
	Expires, ReadQueue, WriteQueue uint32
	UID, Inode                     uint32
}

// socketOwner asks the kernel who made the TCP socket that is connected from local to remote.
func socketOwner(local, remote *net.TCPAddr) (uid int, known bool) {
	request := newDiagRequest(local, remote)
	reply, err := askKernel(request)
	if err != nil || reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, false
	}
	// A socket that its program has closed has no inode, and is reported as root's.
	// Once it is gone, the kernel reports any listener on its port instead.
	closed := reply.Inode == 0 || reply.ID.RemotePort != request.ID.RemotePort
	ambiguous := reply.UID == overflowUID && unix.Geteuid() == overflowUID
	return int(reply.UID), !closed && !ambiguous
}

func newDiagRequest(local, remote *net.TCPAddr) diagRequest {
	const all = ^uint64(0)
	r := diagRequest{Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: socketID{Cookie: all}}
	r.Header = unix.NlMsghdr{Len: uint32(binary.Size(r)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(r.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(r.ID.RemotePort[:], uint16(remote.Port))
	r.Family = unix.AF_INET6
	if local.IP.To4() != nil {
		r.Family = unix.AF_INET
	}
	copy(r.ID.LocalIP[:], local.AddrPort().Addr().Unmap().AsSlice())
	copy(r.ID.RemoteIP[:], remote.AddrPort().Addr().Unmap().AsSlice())
	return r
}

func askKernel(request diagRequest) (reply diagReply, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return reply, err
	}
	defer unix.Close(fd)
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return reply, err
	}
	if err := unix.Sendto(fd, message, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return reply, err
	}
	// The kernel has answered by the time that Sendto returns.
	buffer := make([]byte, 1024)
	n, _, err := unix.Recvfrom(fd, buffer, unix.MSG_DONTWAIT)
	if err != nil {
		return reply, err
	}
	_, err = binary.Decode(buffer[:n], binary.NativeEndian, &reply)
	return reply, err
}
