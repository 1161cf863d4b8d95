package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// An endorsement comes only once, and can need a lineage that is too long to send. So a device also asks a
// node that it can prove for a certificate of each that it cannot. Every colleague knows the founding
// nodes, so a chain of certificates from those convinces her, whoever admitted the node on whichever branch.

// followCertificates returns those, in order, that lead from some nodes to others. It stops at a false one.
func followCertificates(fs format.Hash, from []format.Node, certificates []format.Certificate) (followed []format.Certificate, reached map[format.PublicKey]bool) {
	reached = map[format.PublicKey]bool{}
	for _, node := range from {
		reached[node.Key] = true
	}
	for _, c := range certificates {
		if reached[c.Node] || !reached[c.Signer] {
			continue
		}
		if !c.Signer.Signed(c.Claim(fs), c.Signature) {
			break
		}
		reached[c.Node] = true
		followed = append(followed, c)
	}
	return followed, reached
}

// Certified divides the nodes of the client's policy into those that its certificates prove, and the others.
func (c *Client) Certified(founding []format.Node) (proved, unproved []format.Node) {
	_, reached := followCertificates(c.Policy.FS, founding, c.Certificates)
	for _, node := range c.Policy.Nodes {
		if reached[node.Key] {
			proved = append(proved, node)
		} else {
			unproved = append(unproved, node)
		}
	}
	return proved, unproved
}

// CertificatesFor returns the client's that lead from the founding nodes to some others, and reports whether they reach them all.
func (c *Client) CertificatesFor(founding, nodes []format.Node) (chain []format.Certificate, complete bool) {
	followed, reached := followCertificates(c.Policy.FS, founding, c.Certificates)
	wanted := map[format.PublicKey]bool{}
	for _, node := range nodes {
		wanted[node.Key] = true
	}
	for _, certificate := range slices.Backward(followed) {
		if wanted[certificate.Node] {
			chain = append(chain, certificate)
			wanted[certificate.Signer] = true
		}
	}
	slices.Reverse(chain)
	return chain, !slices.ContainsFunc(nodes, func(node format.Node) bool { return !reached[node.Key] })
}

// Certify adds the certificates of its signers to the client's own note, which is about to be given out.
// If any is lacking, it adds all that the client has, for the signers of the endorsements.
func (c *Client) Certify(n *Note, founding []format.Node) {
	if n.Head.Header.Number == 0 {
		return
	}
	var complete bool
	n.Certificates, complete = c.CertificatesFor(founding, []format.Node{c.Policy.Nodes[n.Head.Node], c.Policy.Nodes[n.VectorCheckpoint.Node]})
	if !complete {
		n.Certificates, _ = c.CertificatesFor(founding, c.Policy.Nodes)
		c.GaveUncertifiedNote = true
	}
}

// isBelievedByAll reports whether every note that the client has given out, or may under its policy, has its certificates.
func (c *Client) isBelievedByAll(founding []format.Node) bool {
	_, unproved := c.Certified(founding)
	return len(unproved) == 0 && !c.GaveUncertifiedNote
}

// IsProvedBy reports whether some nodes have signed a note's heads, or its certificates lead from those to the signers.
func (n *Note) IsProvedBy(nodes []format.Node) bool {
	return n.checkSigners(nodes) == nil || n.isCertified(nodes)
}

// isCertified reports whether a note's certificates lead from some nodes to its signers.
func (n *Note) isCertified(nodes []format.Node) bool {
	followed, _ := followCertificates(n.FS, nodes, n.Certificates)
	if len(followed) == 0 {
		return false
	}
	nodes = slices.Clone(nodes)
	for _, certificate := range followed {
		nodes = append(nodes, format.Node{Key: certificate.Node})
	}
	return n.renumbered(nodes).checkSigners(nodes) == nil
}
