"""Runs an operation in the calling thread."""

import inspect
from collections.abc import Callable
from typing import Any, TypeVar, cast

from ._protocol import Operation, Settings, Wait, Work, execute

T = TypeVar("T")


def _perform_step(step: Wait | Work) -> object:
    if isinstance(step, Wait):
        return step.block()
    if inspect.iscoroutine(result := step.call()):
        result.close()
        raise TypeError("work is a coroutine function, which needs AsyncClient")
    return result


def run_blocking(settings: Settings, operation: Operation[T]) -> T:
    steps = execute(settings, operation)
    resume: Callable[[Any], Wait | Work] = steps.send
    outcome: object = None
    while True:
        try:
            step = resume(outcome)
        except StopIteration as end:
            return cast(T, end.value)
        try:
            resume, outcome = steps.send, _perform_step(step)
        except BaseException as error:
            resume, outcome = steps.throw, error
