package device

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A device fetches a certificate of each added node while it has a server: see verify/certificate.go.
const (
	certificatesFile = "certificates"
	// uncertifiedFile is there once a note has gone out without its certificates.
	uncertifiedFile = "gave-uncertified-note"

	certifyTimeout = 5 * time.Second // for each node, and for all of them if a note waits
	certifyAgain   = time.Minute
	// certifyAtClose lets a short command finish a fetch, and is all that a silent node can cost it.
	certifyAtClose = 300 * time.Millisecond
)

type certifying struct {
	founding   []format.Node // nil until the genesis has been read
	isFetching bool
	fetchedFor int // how many nodes the policy had at the last attempt
	fetchedAt  time.Time
}

func codeCertificates(list *[]format.Certificate) codec.Func {
	return func(c *codec.Coder) { codec.List(c, list, 1<<20) }
}

// readCertificates takes a damaged file for an empty one, since certificates can be fetched again.
func (d *Device) readCertificates() {
	var kept []format.Certificate
	data, _ := os.ReadFile(filepath.Join(d.config.Dir, certificatesFile))
	body, _ := cutRecord(data)
	if codec.Decode(body, codeCertificates(&kept)) != nil {
		kept = nil
	}
	isKept := func(c format.Certificate) bool { return slices.Contains(kept, c) }
	d.verifier.Certificates = slices.Concat(kept, slices.DeleteFunc(slices.Clone(d.config.Certificates), isKept))
	_, err := os.Stat(filepath.Join(d.config.Dir, uncertifiedFile))
	d.verifier.GaveUncertifiedNote = !errors.Is(err, fs.ErrNotExist)
}

// foundingNodes returns none if the device has not kept the genesis. d.mu is held.
func (d *Device) foundingNodes() []format.Node {
	if d.founding == nil {
		for a := range d.amendmentsOnDisk() {
			if a.Number == 0 {
				d.founding = a.Nodes
				break
			}
		}
	}
	return d.founding
}

// seekCertificates begins to fetch those that are lacking, unless that was tried lately. d.mu is held.
func (d *Device) seekCertificates(now time.Time) {
	if !d.enrolled || d.fatal != nil || d.isFetching {
		return
	}
	if len(d.verifier.Policy.Nodes) == d.fetchedFor && now.Sub(d.fetchedAt) < certifyAgain {
		return
	}
	d.fetchedFor = len(d.verifier.Policy.Nodes)
	d.fetchedAt = now
	proved, unproved := d.verifier.Certified(d.foundingNodes())
	signers := serving(proved)
	if len(unproved) == 0 || len(signers) == 0 {
		return
	}
	if inUse := slices.IndexFunc(signers, func(n format.Node) bool { return n.Addr == d.addr }); inUse > 0 {
		signers = slices.Concat(signers[inUse:], signers[:inUse])
	}
	d.isFetching = true
	d.running.Go(func() {
		for _, signer := range signers {
			if len(unproved) > 0 {
				fetched := d.fetchCertificates(signer, unproved)
				unproved = unproved[len(fetched):]
				d.keepCertificates(fetched)
			}
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.isFetching = false
		d.wakeWaiters()
	})
}

// fetchCertificates returns one signer's for some nodes, up to the first that it does not give.
func (d *Device) fetchCertificates(signer format.Node, nodes []format.Node) (fetched []format.Certificate) {
	ctx, cancel := context.WithTimeout(d.ctx, certifyTimeout)
	defer cancel()
	conn, err := d.dialNode(ctx, signer, wire.Archive)
	if err != nil {
		return nil
	}
	caller := wire.NewRPCClient(conn)
	defer caller.Close()
	for _, node := range nodes {
		c := format.Certificate{Node: node.Key, Signer: signer.Key}
		if caller.Call(ctx, wire.CallCertify, &c.Node, &c.Signature) != nil || !c.Signer.Signed(c.Claim(d.config.FS), c.Signature) {
			break
		}
		fetched = append(fetched, c)
	}
	return fetched
}

func (d *Device) keepCertificates(fetched []format.Certificate) {
	if len(fetched) == 0 {
		return
	}
	d.mu.Lock()
	all := slices.Concat(d.verifier.Certificates, fetched)
	d.verifier.Certificates = all
	d.mu.Unlock()
	if err := durable.WriteFile(filepath.Join(d.config.Dir, certificatesFile), appendRecord(nil, codeCertificates(&all))); err != nil {
		d.config.Logger.Warn("cannot keep the certificates of new nodes, so the next run will fetch them again", "error", err)
	}
}

// awaitCertificates waits for a fetch to end. d.mu is held before and after.
func (d *Device) awaitCertificates(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	d.await(ctx, func() bool { return !d.isFetching })
}

// certify adds its certificates to a note. If any is lacking, later runs must know that. d.mu is held.
func (d *Device) certify(note *verify.Note) {
	gave := d.verifier.GaveUncertifiedNote
	d.verifier.Certify(note, d.foundingNodes())
	if gave == d.verifier.GaveUncertifiedNote {
		return
	}
	if err := durable.WriteFile(filepath.Join(d.config.Dir, uncertifiedFile), nil); err != nil {
		d.config.Logger.Warn("cannot record that colleagues may refuse this note; if one does, send her a new one", "error", err)
	}
}

// CertificatesToInherit returns those that go with an invitation, since the founding nodes may be gone.
func (d *Device) CertificatesToInherit(nodes []format.Node) []format.Certificate {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.verifier.Policy == nil {
		return nil
	}
	chain, _ := d.verifier.CertificatesFor(d.foundingNodes(), nodes)
	return chain
}
