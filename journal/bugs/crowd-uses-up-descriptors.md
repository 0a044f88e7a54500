# A crowd at the HTTP port used up the descriptors, and the node exited

**Found by** an independent, model-run test of overload. With 4,096 descriptors and 6,000 pollers, the log could not open its next file.

**Cause.** A connection that was being refused kept its descriptor for two seconds, and nothing bounded those. Each of the two ports could also take most of the descriptors, and peers 4,096 more.

**Fix.** A port stops accepting once it has a sixteenth more sockets than its limit, and the rest wait in the kernel. A quarter of the descriptors is kept for files and outgoing connections, an eighth for peers,
and the ports share the rest equally, whatever `--max-connections` says.

**Cost.** Under a low limit on open files each port takes fewer clients: 6,250 at 20,000, where it took 13,404.

**Tests.** `HttpServerTest.aCrowdThatIsBeingRefusedHoldsFewDescriptors`; `NetLimitsTest`.
