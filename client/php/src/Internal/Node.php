<?php

declare(strict_types=1);

namespace Tidewater\Internal;

use Tidewater\NotDone;
use Tidewater\Unknown;

/**
 * One node, or a proxy.
 *
 * @internal
 */
final class Node
{
    private const CONNECT_SECONDS = 2;
    private const PROBE_SECONDS = 1;

    /** A node answers within 15 s. */
    private const REPLY_SECONDS = 30;

    public readonly string $address;
    private readonly bool $isSecure;

    /** A proxy may serve the cluster under a path. */
    private readonly string $root;

    /** In this form, no dump of the client shows it. */
    private readonly \SensitiveParameterValue $token;

    private ?Connection $idle = null;

    public function __construct(string $server, #[\SensitiveParameter] ?string $token, private readonly ?string $caFile)
    {
        $scheme = $caFile === null ? 'http' : 'https';
        $url = parse_url(str_contains($server, '://') ? $server : "$scheme://$server");
        if (!isset($url['host']) || !in_array($url['scheme'], ['http', 'https'])) {
            throw new NotDone('invalid', "\"$server\" is not an HTTP address");
        }
        $this->isSecure = $url['scheme'] === 'https';
        $this->address = $url['host'] . ':' . ($url['port'] ?? ($this->isSecure ? 443 : 80));
        $this->root = rtrim($url['path'] ?? '', '/');
        $this->token = new \SensitiveParameterValue($token);
        if ($caFile !== null && !$this->isSecure) {
            throw new NotDone('invalid', "caFile is given, so $this->address must be reached by https");
        }
    }

    /**
     * @param array<string, int|string> $headers
     * @throws NotDone|Unknown the first only if nothing was sent
     */
    public function post(string $path, string $body, array $headers, float $deadline): Response
    {
        [$connection, $this->idle] = [$this->idle?->isReusable() ? $this->idle : null, null];
        try {
            $connection ??= $this->connect(max(0.1, min(self::CONNECT_SECONDS, $deadline - Clock::now())));
            $response = $connection->exchange(
                $this->head('POST', $path, ['Content-Length' => strlen($body), ...$headers]) . $body,
                min($deadline, Clock::now() + self::REPLY_SECONDS),
                $this->answersProbe(...),
            );
        } catch (BrokenConnection $error) {
            $message = "$this->address: {$error->getMessage()}";
            throw $connection ? new Unknown('unavailable', $message) : new NotDone('unreachable', $message);
        }
        $this->idle = $connection;
        return $response;
    }

    /** A busy node still answers a probe, and a resend would only add to its load. */
    private function answersProbe(): bool
    {
        try {
            $probe = $this->head('GET', '/healthz', []);
            $this->connect(self::PROBE_SECONDS)->exchange($probe, Clock::now() + self::PROBE_SECONDS, fn () => false);
            return true;
        } catch (BrokenConnection) {
            return false;
        }
    }

    private function connect(float $timeout): Connection
    {
        return new Connection(($this->isSecure ? 'tls://' : 'tcp://') . $this->address, $this->caFile, $timeout);
    }

    /** @param array<string, int|string> $headers */
    private function head(string $method, string $path, array $headers): string
    {
        $token = $this->token->getValue();
        $head = "$method $this->root$path HTTP/1.1\r\nHost: $this->address\r\nContent-Type: application/json\r\n";
        foreach ($token ? [...$headers, 'Authorization' => "Bearer $token"] : $headers as $name => $value) {
            $head .= "$name: $value\r\n";
        }
        return "$head\r\n";
    }
}
