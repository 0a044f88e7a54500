# An enqueue was refused for its token, and saved

Found by an independent, model-run test of the clients, while an operator took a right away. The first try was saved, its connection was closed, and the resend was `forbidden`.

That answer is now unknown if an earlier try may have landed. Over HTTP such a job's status is `invalid`, which the two small clients took as final, so its result now has a `code` too.
`aRightThatIsLostBetweenTriesLeavesTheResultUnknown`, in `EnqueuesTest` and `HttpProducersTest`, shows it.
