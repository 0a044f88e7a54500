<?php

declare(strict_types=1);

namespace Tidewater;

use Tidewater\Internal\Enqueue;
use Tidewater\Internal\Fence;
use Tidewater\Internal\Nodes;

/** A producer for one cluster. It connects at its first enqueue, and needs no closing. */
final class Client
{
    private readonly Nodes $nodes;
    private readonly Fence $fence;

    /**
     * @param string|list<string> $servers the HTTP addresses of several nodes, in a list or separated by commas
     * @param ?string $caFile the authority that signed the nodes' certificates. With it, nothing is sent in clear
     * @param float $timeout the seconds for which a call is tried
     * @param bool $longLived spares the shards a record on disk for each job, by which they know its resends. They
     *     keep the client in memory instead. It is off because they have room for only so many: one for each web
     *     request would crowd out all others. Turn it on in a daemon. See journal/ruby-and-php-clients.md.
     */
    public function __construct(
        string|array $servers,
        #[\SensitiveParameter] ?string $token = null,
        ?string $caFile = null,
        private readonly float $timeout = 20,
        bool $longLived = false,
    ) {
        if (!($timeout > 0)) {
            throw new NotDone('invalid', "timeout must be above 0, got $timeout");
        }
        $this->nodes = new Nodes(is_string($servers) ? explode(',', $servers) : $servers, $token, $caFile);
        $this->fence = new Fence($longLived);
    }

    /**
     * Returns once the job is saved.
     *
     * @throws NotDone|Unknown
     */
    public function enqueue(Job $job): Receipt
    {
        [$result] = $this->send([$job->jsonSerialize()]);
        return $result instanceof Receipt ? $result : throw $result;
    }

    /**
     * Enqueues the jobs in order, in as few requests as will hold them, and returns once all are saved.
     *
     * @param iterable<Job> $jobs
     * @return list<Receipt>
     * @throws NotAllSaved which has a result for each job
     */
    public function enqueueAll(iterable $jobs): array
    {
        $results = $this->send(array_map(fn (Job $job) => $job->jsonSerialize(), iterator_to_array($jobs, false)));
        $failures = array_filter($results, fn (object $result): bool => $result instanceof Failure);
        return $failures ? throw new NotAllSaved($results) : $results;
    }

    /**
     * Saves a batch's final job, and gives the writer of its parts. Without `parts`, the writer counts them.
     *
     * @throws NotDone|Unknown
     */
    public function batch(Job $finalJob): BatchWriter
    {
        return new BatchWriter($this->send(...), $finalJob->jsonSerialize());
    }

    /**
     * @param list<array<string, mixed>> $forms jobs as the HTTP API takes them
     * @return list<Receipt|NotDone|Unknown>
     */
    private function send(array $forms): array
    {
        return (new Enqueue($this->nodes, $this->fence, $forms, $this->timeout))->run();
    }
}
