package cmdproxy

// LendsPorts says whether a guest can lend a port on this system.
const LendsPorts = false
