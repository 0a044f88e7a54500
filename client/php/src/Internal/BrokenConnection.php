<?php

declare(strict_types=1);

namespace Tidewater\Internal;

/** @internal */
final class BrokenConnection extends \RuntimeException
{
}
