// Outside a transaction, a write beside the unfinished iterator of another write returns without
// its commit, which follows at the end of that iterator. A loop, or a method such as forEach(),
// always ends its iterator and reports that commit. A caller of next() may never do so, so a write
// beside its iterator is refused.
//
// The check is in wrappers of the connectors' methods. A trace callback could refuse a write only
// with a rollback, and node:sqlite replaces it for its diagnostics channel.
#ifndef PICKET_NODE_ITERATOR_H
#define PICKET_NODE_ITERATOR_H

#include "abi.h"

#define STATE_KEY "Symbol.for('picket.commits')"

// Defines state, and these functions:
//   markWrapped(prototype) is true at its first call in a thread.
//   wrapMethod(object, name, wrap) replaces a method with wrap(method), if object has it.
//   wrapCall(prototype, name, getDatabase, getSQL) adds the check to a method that runs SQL. Both
//       functions take the method's receiver, and getSQL also its first argument.
//   wrapStatements(prototype, getDatabase, getSQL) does so for each method of a statement.
// state.connections has the iterators of writes that have started, for each database. For exec(),
// the native object of a better-sqlite3 database is a key too. An entry's hasConsumer says that a
// loop or a method will end its iterator. state.isInCheck exempts the check's own statements.
// callFunction returns undefined if an authorizer denies its query, and that refuses nothing.
// A statement's own entry does not count when it runs again, because that resets it. An iterator's
// first next() follows that reset, so it passes no owner, and SQLite's answer clears the entry.
#define SCRIPT_PROLOGUE                                                                            \
    "if (!globalThis[" STATE_KEY "]) {"                                                            \
    "  const value = { prototypes: new WeakSet(), connections: new WeakMap() };"                   \
    "  Object.defineProperty(globalThis, " STATE_KEY ", { value });"                               \
    "}"                                                                                            \
    "const state = globalThis[" STATE_KEY "], { prototypes, connections } = state;"                \
    "const markWrapped = (prototype) => !prototypes.has(prototype) && prototypes.add(prototype);"  \
    "const wrapMethod = (object, name, wrap) => {"                                                 \
    "  const value = object[name] && wrap(object[name]);"                                          \
    "  if (value) Object.defineProperty(object, name, { value, writable: true });"                 \
    "};"                                                                                           \
    "const callFunction = (database, call, ...values) => {"                                        \
    "  state.isInCheck = true;"                                                                    \
    "  try { return Object.values(database.prepare('SELECT ' + call).all(...values)[0])[0]; }"     \
    "  catch (error) {"                                                                            \
    "    if (!/no such function|not open|not authorized/.test(error.message)) throw error;"        \
    "  }"                                                                                          \
    "  finally { state.isInCheck = false; }"                                                       \
    "};"                                                                                           \
    "const checkWrite = ({ database, iterators }, owner, sql) => {"                                \
    "  const isUnsafe = (entry) =>"                                                                \
    "    !entry.hasConsumer && (entry.sql !== sql || entry.owner.deref() !== owner);"              \
    "  if (state.isInCheck || database.inTransaction || database.isTransaction) return;"           \
    "  if (![...iterators].some(isUnsafe) || typeof sql !== 'string' ||"                           \
    "      !callFunction(database, 'picket_is_autocommit_write(?)', sql)) return;"                 \
    "  if (!callFunction(database, 'picket_has_unfinished_write()')) return iterators.clear();"    \
    "  const error = new Error('picket: a write is refused beside the unfinished iterator of ' +"  \
    "    'another write, expected a transaction, a for-of loop or the end of that iterator');"     \
    "  throw Object.assign(error, 'inTransaction' in database ? { code: 'SQLITE_INTERRUPT' } :"    \
    "    { code: 'ERR_SQLITE_ERROR', errcode: 9, errstr: 'interrupted' });"                        \
    "};"                                                                                           \
    "const checkCall = (database, owner, getSQL, argument) => {"                                   \
    "  const connection = connections.get(database);"                                              \
    "  if (connection?.iterators.size) checkWrite(connection, owner, getSQL(owner, argument));"    \
    "};"                                                                                           \
    "const releaseLock = (database, error) => {"                                                   \
    "  if (state.isInCheck) return;"                                                               \
    "  state.isInCheck = true;"                                                                    \
    "  if ([10, 13].includes(error?.errcode & 255) || /^SQLITE_(IOERR|FULL)/.test(error?.code)) {" \
    "    try { database.exec('SELECT picket_release_lock()'); } catch {}"                          \
    "  }"                                                                                          \
    "  state.isInCheck = false;"                                                                   \
    "};"                                                                                           \
    "const wrapCall = (prototype, name, getDatabase, getSQL) =>"                                   \
    "  wrapMethod(prototype, name, (original) => function (...values) {"                           \
    "    checkCall(getDatabase(this), this, getSQL, values[0]);"                                   \
    "    try { return original.apply(this, values); }"                                             \
    "    catch (error) { releaseLock(getDatabase(this), error); throw error; }"                    \
    "  });"                                                                                        \
    "const getIterators = (database) => {"                                                         \
    "  if (!connections.has(database)) {"                                                          \
    "    const connection = { database, iterators: new Set() };"                                   \
    "    const symbols = Object.getOwnPropertySymbols(database);"                                  \
    "    const keys = [database, ...symbols.map((symbol) => database[symbol])];"                   \
    "    for (const key of keys) if (key?.exec) connections.set(key, connection);"                 \
    "  }"                                                                                          \
    "  return connections.get(database).iterators;"                                                \
    "};"                                                                                           \
    "const watchConsumers = (iterator, entry) => {"                                                \
    "  const names = ['every', 'find', 'forEach', 'reduce', 'some', 'toArray'];"                   \
    "  for (const name of [Symbol.iterator, ...names]) {"                                          \
    "    wrapMethod(iterator, name, (original) => function (...values) {"                          \
    "      entry.hasConsumer = true;"                                                              \
    "      return original.apply(this, values);"                                                   \
    "    });"                                                                                      \
    "  }"                                                                                          \
    "  for (const name of ['drop', 'filter', 'flatMap', 'map', 'take']) {"                         \
    "    wrapMethod(iterator, name, (original) => function (...values) {"                          \
    "      return watchConsumers(original.apply(this, values), entry);"                            \
    "    });"                                                                                      \
    "  }"                                                                                          \
    "  return iterator;"                                                                           \
    "};"                                                                                           \
    "const watchIterator = (iterator, database, owner, sql) => {"                                  \
    "  const entry = { sql }, iterators = getIterators(database);"                                 \
    "  let isWrite;"                                                                               \
    "  wrapMethod(iterator, 'next', (original) => function () {"                                   \
    "    if (isWrite === undefined) {"                                                             \
    "      try { checkCall(database, null, () => sql); }"                                          \
    "      catch (error) { this.return(); throw error; }"                                          \
    "      isWrite = !entry.hasConsumer && !!callFunction(database, 'picket_is_write(?)', sql);"   \
    "      if (isWrite) entry.owner = new WeakRef(owner);"                                         \
    "    }"                                                                                        \
    "    let result;"                                                                              \
    "    try { result = original.call(this); }"                                                    \
    "    catch (error) { iterators.delete(entry); releaseLock(database, error); throw error; }"    \
    "    iterators[isWrite && !entry.hasConsumer && !result.done ? 'add' : 'delete'](entry);"      \
    "    return result;"                                                                           \
    "  });"                                                                                        \
    "  wrapMethod(iterator, 'return', (original) => function (...values) {"                        \
    "    iterators.delete(entry);"                                                                 \
    "    return original.apply(this, values);"                                                     \
    "  });"                                                                                        \
    "  return watchConsumers(iterator, entry);"                                                    \
    "};"                                                                                           \
    "const wrapStatements = (prototype, getDatabase, getSQL) => {"                                 \
    "  for (const name of ['all', 'get', 'run']) wrapCall(prototype, name, getDatabase, getSQL);"  \
    "  const mayWrite = /\\b(insert|update|delete)\\b|\\breplace\\b(?!\\()|\\bpragma/i;"           \
    "  wrapMethod(prototype, 'iterate', (original) => function (...values) {"                      \
    "    const iterator = original.apply(this, values), sql = getSQL(this, values[0]);"            \
    "    const database = mayWrite.test(sql) && getDatabase(this);"                                \
    "    return database ? watchIterator(iterator, database, this, sql) : iterator;"               \
    "  });"                                                                                        \
    "};"

// Adds the SQL functions that the wrappers call.
void picket_add_node_functions(sqlite3 *connection, const abi_function *slots)
    __attribute__((visibility("hidden")));

#endif
