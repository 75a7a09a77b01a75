package io.tidewater.scan.engine.duck;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The functions of DuckDB's C API that Tidewater uses, each named as in C without its prefix.
 *
 * <p>On every supported platform, pointers, integers and one-word structs travel in 64-bit registers, and a function
 * ignores the registers that it does not use. So one call shape serves nearly all of them, and a pointer is a {@code
 * long}. A result narrower than that must be cast down.
 */
enum Duck {
    ADD_REPLACEMENT_SCAN,
    BIND_ADD_RESULT_COLUMN,
    BIND_GET_PARAMETER,
    BIND_SET_BIND_DATA,
    BIND_SET_CARDINALITY,
    BIND_SET_ERROR,
    BIND_VALUE,
    CLOSE,
    COLUMN_COUNT,
    COLUMN_LOGICAL_TYPE,
    COLUMN_NAME,
    CONNECT,
    CREATE_BLOB,
    CREATE_BOOL,
    CREATE_CONFIG,
    CREATE_DATE,
    CREATE_DECIMAL,
    CREATE_DECIMAL_TYPE,
    CREATE_DOUBLE,
    CREATE_FLOAT,
    CREATE_INT32,
    CREATE_INT64,
    CREATE_LOGICAL_TYPE,
    CREATE_NULL_VALUE,
    CREATE_SCALAR_FUNCTION,
    CREATE_TABLE_FUNCTION,
    CREATE_TASK_STATE,
    CREATE_TIMESTAMP,
    CREATE_TIMESTAMP_TZ,
    CREATE_UUID,
    CREATE_VARCHAR_LENGTH,
    DATA_CHUNK_GET_SIZE,
    DATA_CHUNK_GET_VECTOR,
    DATA_CHUNK_SET_SIZE,
    DECIMAL_SCALE,
    DECIMAL_WIDTH,
    DESTROY_CONFIG,
    DESTROY_DATA_CHUNK,
    DESTROY_LOGICAL_TYPE,
    DESTROY_PENDING,
    DESTROY_PREPARE,
    DESTROY_RESULT,
    DESTROY_SCALAR_FUNCTION,
    DESTROY_TABLE_FUNCTION,
    DESTROY_TASK_STATE,
    DESTROY_VALUE,
    DISCONNECT,
    EXECUTE_PENDING,
    EXECUTE_TASKS_STATE,
    FETCH_CHUNK,
    FINISH_EXECUTION,
    FREE,
    FUNCTION_GET_INIT_DATA,
    FUNCTION_SET_ERROR,
    GET_INT32,
    GET_TYPE_ID,
    INIT_GET_BIND_DATA,
    INIT_GET_COLUMN_COUNT,
    INIT_GET_COLUMN_INDEX,
    INIT_SET_ERROR,
    INIT_SET_INIT_DATA,
    INIT_SET_MAX_THREADS,
    INTERRUPT,
    LOGICAL_TYPE_GET_ALIAS,
    NPARAMS,
    OPEN_EXT,
    PARAM_LOGICAL_TYPE,
    PARAMETER_NAME,
    PENDING_ERROR,
    PENDING_EXECUTE_TASK,
    PENDING_PREPARED_STREAMING,
    PREPARE,
    PREPARE_ERROR,
    PREPARED_STATEMENT_COLUMN_COUNT,
    PREPARED_STATEMENT_COLUMN_LOGICAL_TYPE,
    REGISTER_SCALAR_FUNCTION,
    REGISTER_TABLE_FUNCTION,
    REPLACEMENT_SCAN_ADD_PARAMETER,
    REPLACEMENT_SCAN_SET_ERROR,
    REPLACEMENT_SCAN_SET_FUNCTION_NAME,
    RESULT_ERROR,
    SCALAR_FUNCTION_ADD_PARAMETER,
    SCALAR_FUNCTION_SET_ERROR,
    SCALAR_FUNCTION_SET_FUNCTION,
    SCALAR_FUNCTION_SET_NAME,
    SCALAR_FUNCTION_SET_RETURN_TYPE,
    SCALAR_FUNCTION_SET_SPECIAL_HANDLING,
    SET_CONFIG,
    TABLE_FUNCTION_ADD_PARAMETER,
    TABLE_FUNCTION_SET_BIND,
    TABLE_FUNCTION_SET_FUNCTION,
    TABLE_FUNCTION_SET_INIT,
    TABLE_FUNCTION_SET_NAME,
    TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN,
    UNSAFE_VECTOR_ASSIGN_STRING_ELEMENT_LEN,
    VECTOR_ENSURE_VALIDITY_WRITABLE,
    VECTOR_GET_DATA,
    VECTOR_GET_VALIDITY;

    /** All native memory, addressed by pointer. */
    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    static final int VECTOR_ROWS = 2048;
    /** {@code duckdb_result}. */
    static final MemoryLayout RESULT = words(6);

    private static final MethodHandle WORDS = shape(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle OF_RESULT = shape(RESULT);
    private static final MethodHandle OF_DECIMAL = shape(words(3));
    private static final MethodHandle OF_DOUBLE = shape(JAVA_DOUBLE);
    private static final MethodHandle OF_FLOAT = shape(JAVA_FLOAT);

    @SuppressWarnings("ImmutableEnumChecker") // The address of code.
    private final MemorySegment address = Library.find("duckdb_" + name().toLowerCase(Locale.ROOT));

    /** It must be loaded before any function is used. */
    static final class Library {
        private static volatile @Nullable SymbolLookup symbols;

        private Library() {}

        static void load(Path file) {
            symbols = SymbolLookup.libraryLookup(file, Arena.global());
        }

        private static MemorySegment find(String name) {
            return Objects.requireNonNull(symbols, "DuckDB is not loaded").findOrThrow(name);
        }
    }

    /** Java code that DuckDB calls with up to three pointers. */
    interface Callback {
        void call(long first, long second, long third);
    }

    private interface Downcall {
        long invoke() throws Throwable;
    }

    long call(long first) {
        return call(first, 0, 0, 0);
    }

    long call(long first, long second) {
        return call(first, second, 0, 0);
    }

    long call(long first, long second, long third) {
        return call(first, second, third, 0);
    }

    long call(long first, long second, long third, long fourth) {
        try {
            return (long) WORDS.invokeExact(address, first, second, third, fourth);
        } catch (Throwable e) {
            throw new IllegalStateException(name(), e);
        }
    }

    /** Calls with a handle and a C string, which DuckDB copies. */
    void callWithText(long handle, String text, long third) {
        try (Arena arena = Arena.ofConfined()) {
            call(handle, arena.allocateFrom(text).address(), third);
        }
    }

    /** Calls a destructor, which takes the address of a handle. */
    void destroy(long handle) {
        try (Arena arena = Arena.ofConfined()) {
            call(arena.allocateFrom(JAVA_LONG, handle).address());
        }
    }

    long callWithResult(MemorySegment result) {
        return invoke(() -> (long) OF_RESULT.invokeExact(address, result));
    }

    long callWithDecimal(MemorySegment decimal) {
        return invoke(() -> (long) OF_DECIMAL.invokeExact(address, decimal));
    }

    long callWithDouble(double value) {
        return invoke(() -> (long) OF_DOUBLE.invokeExact(address, value));
    }

    long callWithFloat(float value) {
        return invoke(() -> (long) OF_FLOAT.invokeExact(address, value));
    }

    /** Whether a {@code duckdb_state} is an error. */
    static boolean failed(long state) {
        return (int) state != 0;
    }

    static String text(long pointer) {
        return pointer == 0 ? "" : MEMORY.getString(pointer);
    }

    /** Reads a string that the caller must free. */
    static String takeText(long pointer) {
        String text = text(pointer);
        FREE.call(pointer);
        return text;
    }

    static long copyOf(MemorySegment bytes, Arena arena) {
        return arena.allocate(JAVA_BYTE, bytes.byteSize() + 1).copyFrom(bytes).address();
    }

    /**
     * A function pointer that lasts as long as the arena. An exception that reached native code would end the process, so
     * each is reported to DuckDB through {@code setError}, with the callback's first argument.
     */
    static long pointerTo(Callback callback, Duck setError, Arena arena) {
        return pointerTo(
                (info, second, third) -> {
                    try {
                        callback.call(info, second, third);
                    } catch (Throwable e) {
                        setError.callWithText(info, DuckErrors.carry(e), 0);
                    }
                },
                arena);
    }

    /** A function pointer to a callback that never throws. */
    static long pointerTo(Callback callback, Arena arena) {
        try {
            MethodHandle target = MethodHandles.lookup()
                    .findVirtual(
                            Callback.class,
                            "call",
                            MethodType.methodType(void.class, long.class, long.class, long.class))
                    .bindTo(callback);
            return Linker.nativeLinker()
                    .upcallStub(target, FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG), arena)
                    .address();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Callback.call", e);
        }
    }

    private long invoke(Downcall downcall) {
        try {
            return downcall.invoke();
        } catch (Throwable e) {
            throw new IllegalStateException(name(), e);
        }
    }

    private static MemoryLayout words(int count) {
        return MemoryLayout.structLayout(MemoryLayout.sequenceLayout(count, JAVA_LONG));
    }

    private static MethodHandle shape(MemoryLayout... arguments) {
        return Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_LONG, arguments));
    }
}
