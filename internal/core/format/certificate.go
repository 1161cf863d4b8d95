package format

import "forkguard.dev/forkguard/internal/core/codec"

// A Certificate is one node's word that a key is in its policy as a node's. Its
// size does not depend on the amendments, and it holds in every generation.
type Certificate struct {
	Node, Signer PublicKey
	Signature    Signature
}

func (c *Certificate) Code(coder *codec.Coder) {
	c.Node.Code(coder)
	c.Signer.Code(coder)
	c.Signature.Code(coder)
}

// Claim returns what the signer signs.
func (c *Certificate) Claim(fs Hash) Claim {
	return Claim{DomainCertificate, fs, SumOf(DomainCertificate, &c.Node)}
}

// Certify returns a signer's certificate for a node.
func Certify(fs Hash, signer PrivateKey, node PublicKey) Certificate {
	c := Certificate{Node: node, Signer: signer.Public()}
	c.Signature = signer.Sign(c.Claim(fs))
	return c
}
