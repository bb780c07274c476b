"""Reads all of a script's source after its `yield`, and finds what a swarm would leave undone.

The test against the loop shows only what its few steps reach. This follows every branch, and the script's
own functions that it calls. journal/loop-source.md says what it cannot see.
"""

import ast
import builtins
import inspect
from argparse import Namespace
from collections.abc import Collection, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field, replace
from pathlib import Path
from types import FunctionType, MethodType, SimpleNamespace
from typing import Any, NamedTuple

from torch import Tensor, nn
from torch.optim import Optimizer

from swarmgrad.tasks.custom.reach import Reach
from swarmgrad.tasks.founding.loop_conditions import Assignments, Guards, last_name
from swarmgrad.tasks.founding.loop_late import Branch, Deed, LateDeeds
from swarmgrad.tasks.founding.loop_values import (
    Gradient,
    Local,
    Made,
    Row,
    Scope,
    Values,
    attribute_of,
    distinct,
    items_of,
    leaves_of,
    result_of,
    scope_in,
    scope_of,
    unpacked,
)

_CHANGE_RECEIVER = {"append", "extend", "insert", "pop", "remove", "clear", "update", "add_param_group"}
_CHANGE_ARGUMENT = {"load_model", "set_peft_model_state_dict", "vector_to_parameters", "copy_to", "setattr"}
_CHANGE_NO_VALUE = {"clip_grad_norm_", "clip_grad_value_", "share_memory_"}
_COPIES = {"load_state_dict", "copy_", "copy_to", "update_bn", "data"}
"""The ways in which a script takes its average of the weights into the model."""
_HOOKS = {"register_hook", "register_full_backward_hook"}
_QUIET_EXCEPTIONS = {"StopIteration", "KeyboardInterrupt"}

_RATE = "set rates only through the scheduler, such as a LambdaLR, and give that to ScriptTask"
_FREEZING = "freeze what is not to learn before the `yield`, and found a run for each stage"
_WEIGHTS = (
    "a swarm exports the weights of its optimizer's last step, so delete that line. Give ScriptTask "
    "average_decay for an average, or keep earlier models with `join --export-every`"
)
_STATE = "set it before the `yield`, or keep it in a float32 buffer of the model that `loss` updates"
_STOP = "a swarm runs all of its epochs, so delete that stop, and give ScriptTask the `epochs` that you want"
_STAGE = "train in one loop with one optimizer, and found a run for each stage"


class _Place(NamedTuple):
    scope: Scope
    node: Any
    guards: Guards

    def words(self, deed: str) -> str:
        return f"line {self.node.lineno} of {Path(self.scope.file).name} {deed}"

    def reason(self, deed: str, remedy: str) -> str:
        return f"{self.words(deed)}: {remedy}"


class _Write(NamedTuple):
    reason: str
    is_exported: bool


@dataclass
class _Loop:
    node: ast.stmt
    scope: Scope
    outer_guards: int
    trains: bool = False
    exits: list[_Place] = field(default_factory=list)


def objection_to(script: Any, given: dict[str, Any], packages: Collection[str]) -> str:
    """Empty if there is none. `script` is the generator, and `given` has its arguments for `ScriptTask`."""
    reader = _Reader(given, packages)
    reader.resume(script)
    return next(reader.objections(), "")


class _Reader:
    def __init__(self, given: dict[str, Any], packages: Collection[str]) -> None:
        self._given = given
        roots = {name: given[name] for name in ("optimizer", "scheduler", "model", "loss", "loader")}
        self._reach = Reach(roots, packages)
        model: nn.Module = given["model"]
        self._exported = {id(x) for x in (*model.modules(), *model.parameters(), *model.buffers())}
        self._rates = {id(x) for x in (*given["optimizer"].param_groups, given["optimizer"])}
        self._assignments = Assignments()
        self._scopes: list[Scope] = []
        self._loops: list[_Loop] = []
        self._guards: Guards = ()
        self._results: Values = []
        """What the function that is being read returns."""
        self._writes: list[_Write] = []
        self._in_training = 0
        """How many of the writes come before the end of the training."""
        self._stages: list[_Place] = []
        self._exits: list[_Place] = []
        self._step_guards: set[ast.expr] = set()
        self._scheduler_steps: list[_Place] = []
        self._losses: list[_Place] = []
        self._branches: tuple[Branch, ...] = ()
        """Like the guards, with those whose other outcome has left the block."""
        self._late = LateDeeds(model, self._assignments)
        self._caught: set[str] = set()
        """The names of the exceptions that the script catches."""

    def resume(self, script: Any) -> None:
        if not (frame := getattr(script, "gi_frame", None)):
            return
        self.resume(script.gi_yieldfrom)
        if scope := scope_in(frame.f_code, frame.f_globals, dict(frame.f_locals)):
            self._scopes = [scope]
            self._read_after(scope.definition, frame.f_lineno)

    def objections(self) -> Iterator[str]:
        assignments = self._assignments
        yield from (x.reason for at, x in enumerate(self._writes) if x.is_exported or at < self._in_training)
        yield from (place.reason("trains a second time", _STAGE) for place in self._stages[1:])
        for place in self._exits:
            is_stop = not isinstance(place.node, ast.Raise) or self._is_stop(place.node)
            if is_stop and any(map(assignments.depends_on_results, place.guards)):
                yield place.reason("may stop the training early", _STOP)
        for place in self._scheduler_steps:
            if name := self._limit_on(place):
                remedy = "step it always, and let the scheduler itself hold the rate"
                yield place.reason(f"steps the scheduler only for some values of `{name}`", remedy)
        for place in self._losses:
            behind = assignments.count_behind(place.node, place.guards, place.scope.definition)
            if name := behind or self._limit_on(place):
                remedy = "move that into `loss`, and count steps there in a float32 buffer of the model"
                yield place.reason(f"trains on a loss that depends on `{name}`", remedy)
        yield from self._late.objections()

    def _is_stop(self, node: ast.Raise) -> bool:
        """Any other exception reports an error."""
        call = node.exc if isinstance(node.exc, ast.Call) else ast.Call(node.exc or ast.Name(""), [], [])
        if (name := last_name(call.func)) == "SystemExit":
            return _reports_success(call)
        is_own = not hasattr(builtins, name)
        return name in _QUIET_EXCEPTIONS or (is_own and (name in self._caught or "stop" in name.lower()))

    def _limit_on(self, place: _Place) -> str | None:
        """A count beyond which the optimizer steps without this line, or only then with it."""
        return self._assignments.threshold_in(tuple(x for x in place.guards if x not in self._step_guards))

    @property
    def _scope(self) -> Scope:
        return self._scopes[-1]

    def _here(self, node: ast.AST) -> _Place:
        return _Place(self._scope, node, self._guards)

    def _deed(self, node: ast.expr, verb: str, *values: ast.expr) -> Deed:
        """A comparison among its `values` counts as one more condition."""
        tests = (x for value in values for x in ast.walk(value) if isinstance(x, ast.Compare))
        words = self._here(node).words(f"{verb} `{ast.unparse(node)}`")
        return Deed(words, (*self._branches, *((x, True) for x in tests)), tuple(x.node for x in self._loops))

    def _read_after(self, block: ast.AST, line: int) -> None:
        for node in ast.iter_child_nodes(block):
            if isinstance(node, ast.stmt | ast.ExceptHandler):
                if node.lineno > line:
                    self._read(node)
                elif line <= (node.end_lineno or 0):
                    self._read_after(node, line)

    def _read(self, *nodes: ast.AST) -> None:
        branches = self._branches
        for node in nodes:
            match node:
                case ast.expr():
                    self._evaluate(node)
                case ast.Assign(targets, value):
                    self._assign(targets, value)
                case ast.AnnAssign(target, _, ast.expr() as value):
                    self._assign([target], value)
                case ast.AugAssign(target, operation, value):
                    self._change(
                        [x for x in self._evaluate(target) if isinstance(x, Tensor | Gradient | list)], target
                    )
                    self._assign([target], ast.BinOp(target, operation, value))
                case ast.FunctionDef():
                    self._scope.variables[node.name] = [Local(node, self._scope)]
                case ast.Nonlocal(names):
                    self._scope.shared.update(names)
                case ast.If():
                    self._read_branches(node)
                case ast.For() | ast.While():
                    self._read_loop(node)
                case ast.Break() | ast.Return():
                    self._read_exit(node)
                case _:
                    self._note_exception(node)
                    self._read(*ast.iter_child_nodes(node))
        self._branches = branches

    def _note_exception(self, node: ast.AST) -> None:
        if isinstance(node, ast.Raise) and node.exc:
            self._leave_all_loops(node)
        elif isinstance(node, ast.ExceptHandler) and node.type:
            self._caught.update(map(last_name, ast.walk(node.type)))

    def _leave_all_loops(self, node: ast.AST) -> None:
        for loop in self._loops[:1]:
            loop.exits.append(_Place(self._scope, node, self._guards[loop.outer_guards :]))

    def _read_branches(self, node: ast.If) -> None:
        self._evaluate(node.test)
        setting, stages, longest = self._setting(node.test), self._stages, self._stages
        for branch, is_taken in (node.body, True), (node.orelse, False):
            if setting in (None, is_taken):
                self._stages = list(stages)
                with self._guarded(node.test, is_taken) if setting is None else nullcontext():
                    self._read(*branch)
                longest = max(longest, self._stages, key=len)
        self._stages = longest
        if setting is None and isinstance(node.body[-1], ast.Continue | ast.Return):
            self._branches += ((node.test, False),)

    def _setting(self, test: ast.expr) -> bool | None:
        """The value of a switch such as `args.resume`, unless this function sets it."""
        if isinstance(test, ast.UnaryOp) and isinstance(test.op, ast.Not):
            return None if (inner := self._setting(test.operand)) is None else not inner
        if isinstance(test, ast.BoolOp):
            deciding = isinstance(test.op, ast.Or)
            return deciding if deciding in map(self._setting, test.values) else None
        if isinstance(test, ast.Attribute):
            holders = self._evaluate(test.value)
            is_fixed = all(isinstance(holder, Namespace | SimpleNamespace) for holder in holders)
        else:
            is_fixed = isinstance(test, ast.Name) and test.id.isupper()
        stores = (
            x for x in ast.walk(self._scope.definition) if isinstance(getattr(x, "ctx", None), ast.Store)
        )
        values = self._evaluate(test) if is_fixed and last_name(test) not in map(last_name, stores) else []
        return bool(values[0]) if len(values) == 1 and isinstance(values[0], int | str | None) else None

    @contextmanager
    def _guarded(self, test: ast.expr, is_taken: bool = True) -> Iterator[None]:
        outer = self._guards, self._branches
        self._guards, self._branches = (*self._guards, test), (*self._branches, (test, is_taken))
        yield
        self._guards, self._branches = outer

    def _read_loop(self, node: ast.For | ast.While) -> None:
        loop = _Loop(node, self._scope, len(self._guards))
        if isinstance(node, ast.For):
            self._bind(node.target, items_of(self._evaluate(node.iter)))
            self._assignments.add_loop(node, self._guards, self._scope.definition)
        self._loops.append(loop)
        if isinstance(node, ast.While):
            self._evaluate(node.test)
            loop.exits.append(_Place(self._scope, node, (node.test,)))
        self._read(*node.body)
        self._loops.pop()
        if loop.trains:
            self._in_training = len(self._writes)
            self._exits += loop.exits
            self._stages += [] if self._loops else [self._here(node)]
        self._read(*node.orelse)

    def _read_exit(self, node: ast.Break | ast.Return) -> None:
        loops = [loop for loop in self._loops if loop.scope is self._scope]
        for loop in loops[-1:] if isinstance(node, ast.Break) else loops[:1]:
            loop.exits.append(_Place(self._scope, node, self._guards[loop.outer_guards :]))
        if isinstance(node, ast.Return) and node.value:
            values = self._evaluate(node.value)
            self._results += values

    def _assign(self, targets: list[ast.expr], value: ast.expr) -> Values:
        values = self._evaluate(value)
        for target in targets:
            self._bind(target, values)
            if self._loops:
                self._assignments.add(target, value, self._guards, self._scope.definition)
        return values

    def _bind(self, target: ast.expr, values: Values) -> None:
        match target:
            case ast.Name(name):
                self._bind_variable(target, name, values)
            case ast.Tuple(parts) | ast.List(parts):
                for place, part in enumerate(parts):
                    self._bind(part, unpacked(values, place, len(parts)))
            case ast.Attribute(_, "grad"):
                self._change(self._evaluate(target), target)
            case ast.Attribute(holder, name):
                holders = self._evaluate(holder)
                for made in (x for x in holders if isinstance(x, Made)):
                    made.fields[name] = distinct(made.fields.get(name, []) + values)
                self._change(holders, target, name)
            case ast.Subscript(holder, key):
                named = key.value if isinstance(key, ast.Constant) and isinstance(key.value, str) else None
                self._change(self._evaluate(holder), target, named)

    def _bind_variable(self, target: ast.expr, name: str, values: Values) -> None:
        scope, before = self._scope, {*map(id, self._scope.lookup(name))}
        is_global = any(isinstance(x, ast.Global) and name in x.names for x in ast.walk(scope.definition))
        is_read = name in scope.shared and name in self._reach.captured
        is_read |= is_global and (scope.globals["__name__"], name) in self._reach.globals
        if is_read and not (values and before.issuperset(map(id, values))):
            reason = self._here(target).reason(f"sets `{name}`, which the task reads", _STATE)
            self._writes.append(_Write(reason, is_exported=False))
        scope.variables[name] = distinct(scope.lookup(name) + values if self._guards else values)

    def _change(self, holders: Values, node: ast.expr, key: str | None = None, *, by: str = "") -> None:
        """`key` is the attribute or the item that is replaced, and `by` the call that changes them."""
        if self._has_gradient(holders):
            self._late.change_gradient(self._deed(node, "calls" if by else "changes"))
        if not (read := [x for x in holders if self._reach.reads(x, key)]):
            return
        is_freezing = (key or by).startswith("requires_grad")
        replaced = [*read, *attribute_of(read, key)] if key else read
        changes_values = key in (None, "data") or any(
            isinstance(x, Tensor | nn.Module) for x in replaced[len(read) :]
        )
        is_exported = changes_values and not is_freezing and any(id(x) in self._exported for x in replaced)
        if is_exported and self._given["average_decay"] and (key or by) in _COPIES:
            return
        remedy = _RATE if any(id(x) in self._rates for x in read) else _STATE
        remedy = _FREEZING if is_freezing else _WEIGHTS if is_exported else remedy
        deed = f"calls `{ast.unparse(node)}`" if by else f"changes `{ast.unparse(node)}`"
        self._writes.append(_Write(self._here(node).reason(deed, remedy), is_exported))

    def _evaluate(self, node: ast.expr) -> Values:
        match node:
            case ast.Name(name):
                return self._scope.lookup(name)
            case ast.Attribute(holder, name):
                return attribute_of(self._evaluate(holder), name)
            case ast.Subscript(holder, ast.Slice()):
                return self._evaluate(holder)
            case ast.Subscript(holder, key):
                return items_of(self._evaluate(holder), key.value if isinstance(key, ast.Constant) else None)
            case ast.Tuple(parts):
                return [Row(list(map(self._evaluate, parts)))]
            case ast.Call():
                return self._call(node)
            case ast.Lambda():
                return [Local(node, self._scope)]
            case ast.NamedExpr(target, value):
                return self._assign([target], value)
            case ast.IfExp(test, one, other):
                self._evaluate(test)
                with self._guarded(test):
                    return self._evaluate(one) + self._evaluate(other)
            case ast.ListComp() | ast.GeneratorExp() | ast.SetComp() | ast.DictComp():
                return self._comprehend(node)
        values = [
            x
            for part in ast.iter_child_nodes(node)
            if isinstance(part, ast.expr)
            for x in self._evaluate(part)
        ]
        if isinstance(node, ast.List | ast.Dict):
            return [values]
        return values if isinstance(node, ast.BoolOp | ast.Starred) else []

    def _comprehend(self, node: ast.ListComp | ast.GeneratorExp | ast.SetComp | ast.DictComp) -> Values:
        outer = self._scope
        self._scopes[-1] = replace(outer, variables=dict(outer.variables), shared=set())
        for part in node.generators:
            self._bind(part.target, items_of(self._evaluate(part.iter)))
        values = self._evaluate(node.value if isinstance(node, ast.DictComp) else node.elt)
        self._scopes[-1] = outer
        return [values]

    def _call(self, node: ast.Call) -> Values:
        name, is_method = last_name(node.func), isinstance(node.func, ast.Attribute)
        receivers = self._evaluate(node.func.value) if isinstance(node.func, ast.Attribute) else []
        callees = attribute_of(receivers, name) if is_method else self._evaluate(node.func)
        arguments = list(map(self._evaluate, node.args))
        named = {keyword.arg or "": self._evaluate(keyword.value) for keyword in node.keywords}
        results = [x for callee in callees for x in self._follow(callee, arguments, named)]
        if name == "apply" and arguments:
            parts = items_of(result_of("modules", receivers, []))
            for function in arguments[0]:
                self._follow(function, [parts], {})
        given = leaves_of([x for values in (*arguments, *named.values()) for x in values])
        self._note_training(node, receivers, given, callees)
        if name in ("exit", "quit") and _reports_success(node):
            self._leave_all_loops(node)
        self._note_late(node, receivers, given)
        self._note_change(node, receivers, leaves_of(arguments[0]) if arguments else [], given)
        return results + result_of(name, receivers, arguments)

    def _note_training(self, node: ast.Call, receivers: Values, given: Values, callees: Values) -> None:
        name, own = last_name(node.func), self._given["optimizer"]
        if name == "backward" and isinstance(node.func, ast.Attribute):
            self._losses += [self._here(node.func.value)] if self._loops and not self._stages else []
        if any(isinstance(x, type) and issubclass(x, Optimizer) for x in callees):
            weights = given
        else:
            others = [x for x in receivers if isinstance(x, Optimizer) and x is not own and name == "step"]
            weights = [
                weight for other in others for group in other.param_groups for weight in group["params"]
            ]
        if any(id(weight) in self._exported for weight in weights):
            reason = self._here(node).reason("trains the model with another optimizer", _STAGE)
            self._writes.append(_Write(reason, is_exported=True))
        if name == "step" and any(x is own for x in (*receivers, *given)):
            self._step_guards.update(self._guards)
            self._late.step(self._deed(node, "calls"))
            for loop in self._loops:
                loop.trains = True
        elif name == "step" and any(x is not None and x is self._given["scheduler"] for x in receivers):
            self._scheduler_steps.append(self._here(node))

    def _note_late(self, node: ast.Call, receivers: Values, given: Values) -> None:
        name, model = last_name(node.func), self._given["model"]
        arguments = [*node.args, *(keyword.value for keyword in node.keywords)]
        parts = [x for x in receivers if id(x) in self._exported]
        clips = name.startswith("clip_grad_") and "inf" not in ast.unparse(node)
        if name in ("train", "eval") and isinstance(node.func, ast.Attribute):
            trains = name == "train" and not any(map(_may_be_false, arguments))
            may_wrap_model = trains and not receivers
            modules = [model] if may_wrap_model else [x for x in receivers if isinstance(x, nn.Module)]
            self._late.switch(self._deed(node, "calls", *arguments), modules, trains=trains)
        elif (
            (name.endswith("_") and self._has_gradient(receivers))
            or (name in _HOOKS and parts)
            or (name == "zero_grad" and parts and not any(x is model for x in parts))
            or (clips and any(id(x) in self._exported for x in given))
        ):
            self._late.change_gradient(self._deed(node.func, "calls", *arguments))

    def _has_gradient(self, values: Values) -> bool:
        return any(isinstance(x, Gradient) and id(x.of) in self._exported for x in values)

    def _note_change(self, node: ast.Call, receivers: Values, first: Values, given: Values) -> None:
        name = last_name(node.func)
        if name == "update_bn":
            self._change([self._given["model"]], node.func, by=name)
        elif name in _CHANGE_ARGUMENT or "prune." in ast.unparse(node.func):
            self._change(
                [x for x in (first if name == "setattr" else given) if not isinstance(x, type)],
                node.func,
                by=name,
            )
        elif name == "load_state_dict":
            self._change(receivers, node.func, by=name)
        elif name in _CHANGE_RECEIVER:
            self._change([x for x in receivers if isinstance(x, list | dict | Optimizer)], node.func, by=name)
        elif name.endswith("_") and not name.endswith("__") and name not in _CHANGE_NO_VALUE:
            is_function = not isinstance(node.func, ast.Attribute) or any(map(inspect.ismodule, receivers))
            self._change(first if is_function else receivers, node.func, by=name)

    def _follow(self, callee: Any, arguments: list[Values], named: dict[str, Values]) -> Values:
        """Read a function of the script's own, unless the task runs it too."""
        if isinstance(callee, MethodType):
            return self._follow(callee.__func__, [[callee.__self__], *arguments], named)
        if isinstance(callee, type):
            if not self._reach.is_own(callee.__module__):
                return []
            self._follow(attribute_of([made := Made(callee)], "__init__")[0], arguments, named)
            return [made]
        if not isinstance(callee, FunctionType | Local):
            methods = [x for x in attribute_of([callee], "__call__") if isinstance(x, MethodType)]
            return self._follow(methods[0], arguments, named) if methods else []
        if isinstance(callee, FunctionType):
            callee = inspect.unwrap(callee)
            if not self._reach.is_own(callee.__module__) or self._reach.reads(callee):
                return []
        if not (scope := scope_of(callee)) or any(x.definition is scope.definition for x in self._scopes):
            return []
        signature = scope.definition.args
        names = [x.arg for x in (*signature.posonlyargs, *signature.args, *signature.kwonlyargs)]
        scope.variables |= {name: [] for name in names} | dict(zip(names, arguments, strict=False)) | named
        outer, self._results = self._results, []
        self._scopes.append(scope)
        body = scope.definition.body
        self._read(*body if isinstance(body, list) else [ast.Return(body)])
        self._scopes.pop()
        results, self._results = self._results, outer
        return results


def _reports_success(call: ast.Call) -> bool:
    return not any(getattr(x, "value", True) for x in call.args)


def _may_be_false(mode: ast.expr) -> bool:
    """A variable is taken to bring back the mode from before an evaluation."""
    return isinstance(mode, ast.Compare) or (isinstance(mode, ast.Constant) and not mode.value)
