<?php

declare(strict_types=1);

namespace Tidewater\Internal;

/**
 * One HTTP/1.1 connection. PHP's own HTTP stream cannot say whether a request was sent, or wait on after a silence.
 *
 * @internal
 */
final class Connection
{
    private const SILENCE_SECONDS = 1;
    private const PIECE_BYTES = 65536;

    /** @var resource */
    private $socket;

    /** The process that may use it again, if any may. A forked child would read its parent's replies. */
    private int|false|null $owner = null;

    private string $received = '';
    private float $deadline;

    /** @var \Closure(): bool */
    private \Closure $isAlive;

    /** @throws BrokenConnection */
    public function __construct(string $url, ?string $caFile, float $timeout)
    {
        $context = stream_context_create([
            'socket' => ['tcp_nodelay' => true],
            'ssl' => [
                // PHP would look for an IPv6 address with its brackets in the certificate.
                'peer_name' => trim((string) parse_url($url, PHP_URL_HOST), '[]'),
                ...($caFile === null ? [] : ['cafile' => $caFile]),
            ],
        ]);
        // Only the first of its warnings says why a certificate was refused.
        $warning = null;
        set_error_handler(function (int $level, string $text) use (&$warning): void {
            $warning ??= str_replace('stream_socket_client(): ', '', $text);
        });
        try {
            $socket = stream_socket_client($url, timeout: $timeout, context: $context);
        } finally {
            restore_error_handler();
        }
        $this->socket = $socket ?: throw new BrokenConnection($warning ?? 'no connection');
    }

    public function isReusable(): bool
    {
        return $this->owner === getmypid() && !feof($this->socket);
    }

    /**
     * @param \Closure(): bool $isAlive asked after each silence, whether to wait on
     * @throws BrokenConnection
     */
    public function exchange(#[\SensitiveParameter] string $request, float $deadline, \Closure $isAlive): Response
    {
        [$this->deadline, $this->isAlive, $this->owner] = [$deadline, $isAlive, null];
        try {
            $isSent = $this->write($request);
            $response = $this->readResponse();
        } finally {
            // It refers to this connection's holder, and the cycle would keep the socket open.
            unset($this->isAlive);
        }
        if ($isSent && $this->received === '' && strcasecmp($response->headers['connection'] ?? '', 'close') !== 0) {
            $this->owner = getmypid();
        }
        return $response;
    }

    /** False if the peer stopped reading, which it may do after an early refusal that is still to be read. */
    private function write(#[\SensitiveParameter] string $request): bool
    {
        for ($sent = 0; $sent < strlen($request); $sent += $count) {
            $this->setTimeout();
            $count = (int) @fwrite($this->socket, substr($request, $sent, self::PIECE_BYTES));
            if ($count === 0 && !$this->waitsOn()) {
                return false;
            }
        }
        return true;
    }

    private function readResponse(): Response
    {
        if (!preg_match('~^HTTP/1\.[01] (\d{3})~', $this->readLine(), $status)) {
            throw new BrokenConnection('the reply is not HTTP');
        }
        $headers = [];
        while (($line = $this->readLine()) !== '') {
            [$name, $value] = explode(':', $line, 2) + ['', ''];
            $headers[strtolower($name)] = trim($value);
        }
        return new Response((int) $status[1], $headers, $this->readBody($headers));
    }

    /** @param array<string, string> $headers */
    private function readBody(array $headers): string
    {
        $body = '';
        if (isset($headers['transfer-encoding'])) {
            do {
                $size = intval($this->readLine(), 16);
                $body .= $this->read($size);
                $this->readLine();
            } while ($size > 0);
        } elseif (isset($headers['content-length'])) {
            $body = $this->read((int) $headers['content-length']);
        } else {
            do {
                $body .= $this->read(strlen($this->received));
            } while ($this->receive());
        }
        return $body;
    }

    private function readLine(): string
    {
        while (($end = strpos($this->received, "\r\n")) === false) {
            $this->receive() || throw new BrokenConnection('the connection was closed');
        }
        return substr($this->read($end + 2), 0, $end);
    }

    private function read(int $count): string
    {
        while (strlen($this->received) < $count) {
            $this->receive() || throw new BrokenConnection('the connection was closed');
        }
        [$taken, $this->received] = [substr($this->received, 0, $count), substr($this->received, $count)];
        return $taken;
    }

    /** False at the end of the stream. */
    private function receive(): bool
    {
        $this->setTimeout();
        $piece = (string) @fread($this->socket, self::PIECE_BYTES);
        $this->received .= $piece;
        return $piece !== '' || $this->waitsOn();
    }

    private function setTimeout(): void
    {
        $seconds = min(self::SILENCE_SECONDS, $this->deadline - Clock::now());
        if ($seconds <= 0) {
            throw new BrokenConnection('no answer in time');
        }
        stream_set_timeout($this->socket, 0, (int) ceil($seconds * 1e6));
    }

    /** After a read or a write that moved nothing, false if that was no mere silence. */
    private function waitsOn(): bool
    {
        if (!stream_get_meta_data($this->socket)['timed_out']) {
            return false;
        }
        // A poll's timeout is in whole milliseconds, so it may end just short of the deadline.
        if (Clock::now() < $this->deadline - 0.01 && !($this->isAlive)()) {
            throw new BrokenConnection('no answer, even to a probe');
        }
        return true;
    }
}
