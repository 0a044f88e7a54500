<?php

declare(strict_types=1);

namespace Tidewater\Internal;

use Tidewater\Failure;
use Tidewater\NotDone;
use Tidewater\Unknown;

/**
 * Sends each request to one node, and turns to the next node when that one fails.
 *
 * @internal
 */
final class Nodes
{
    /** @var list<Node> */
    private readonly array $nodes;
    private int $turn;

    /** @param list<string> $servers */
    public function __construct(array $servers, #[\SensitiveParameter] ?string $token, ?string $caFile)
    {
        if (!$servers) {
            throw new NotDone('invalid', 'servers must name a node');
        }
        if (preg_match('/[^ -~]/', $token ?? '')) {
            throw new NotDone('invalid', 'token must be printable ASCII');
        }
        if ($caFile !== null && !is_readable($caFile)) {
            throw new NotDone('invalid', "caFile $caFile cannot be read");
        }
        $nodes = array_map(fn (string $url): Node => new Node(trim($url), $token, $caFile), $servers);
        $this->nodes = array_values($nodes);
        $this->turn = random_int(0, count($servers) - 1);
    }

    /**
     * Makes one try.
     *
     * @param list<string> $jobs as JSON
     * @param array<string, int|string> $headers
     * @param \Closure(Response): mixed $heard is given any response
     * @return list<array<string, mixed>> a result for each job
     * @throws Failure
     */
    public function enqueue(array $jobs, array $headers, float $deadline, \Closure $heard): array
    {
        $node = $this->nodes[$this->turn % count($this->nodes)];
        try {
            $response = $node->post('/v1/jobs', '{"jobs":[' . implode(',', $jobs) . ']}', $headers, $deadline);
            $heard($response);
            return self::resultsIn($response, count($jobs), $node);
        } catch (Failure $failure) {
            $this->turn += (int) $failure->isTransient();
            throw $failure;
        }
    }

    /** @return list<array<string, mixed>> */
    private static function resultsIn(Response $response, int $count, Node $node): array
    {
        $status = $response->status;
        $reply = json_decode($response->body, true);
        $results = $reply['results'] ?? null;
        if ($status !== 503 && is_array($results) && count(array_filter($results, is_array(...))) === $count) {
            return $results;
        }
        if (is_string($reply['error']['code'] ?? null)) {
            [$reason, $message] = [$reply['error']['code'], $reply['error']['message'] ?? ''];
            throw $status === 408 || $status >= 500 ? new Unknown($reason, $message) : new NotDone($reason, $message);
        }
        throw $status === 413
            ? new NotDone('too_large', "$node->address: a proxy refused the request with status 413")
            : new Unknown('unavailable', "$node->address: a reply with status $status is not a node's");
    }
}
