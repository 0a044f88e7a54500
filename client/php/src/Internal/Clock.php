<?php

declare(strict_types=1);

namespace Tidewater\Internal;

/** @internal */
final class Clock
{
    /** In seconds. It never steps. */
    public static function now(): float
    {
        return hrtime(true) / 1e9;
    }
}
