package io.tidewater.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Looks for a text in every file of a folder, also inside Parquet's zstd pages, Avro's deflated blocks and zlib streams. */
final class MarkerSearch {
    private static final String ZSTD_MAGIC = new String(new byte[] {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD}, ISO_8859_1);

    private final String marker;
    private final byte[] plain = new byte[2 << 20];

    MarkerSearch(String marker) {
        this.marker = marker;
    }

    /** The folder's files that have it, by their relative paths. */
    List<String> filesIn(Path folder) {
        return filesUnder(folder.toFile())
                .filter(this::has)
                .map(file -> folder.relativize(file.toPath()).toString())
                .toList();
    }

    static Stream<File> filesUnder(File file) {
        File[] children = file.listFiles();
        return children == null
                ? Stream.of(file).filter(one -> !one.getName().contains("libduckdb"))
                : Stream.of(children).flatMap(MarkerSearch::filesUnder);
    }

    private boolean has(File file) {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file.toPath());
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        String text = new String(bytes, ISO_8859_1);
        return text.contains(marker)
                || offsetsOf(ZSTD_MAGIC, text).anyMatch(offset -> isInZstd(bytes, offset))
                || offsetsOf("x", text).anyMatch(offset -> isInDeflated(bytes, offset, false))
                || (text.startsWith("Obj")
                        && IntStream.range(0, bytes.length).anyMatch(offset -> isInDeflated(bytes, offset, true)));
    }

    private static IntStream offsetsOf(String start, String text) {
        return IntStream.iterate(text.indexOf(start), offset -> offset >= 0, offset -> text.indexOf(start, offset + 1));
    }

    private boolean isInZstd(byte[] bytes, int offset) {
        try {
            int frameBytes = (int) Zstd.findFrameCompressedSize(bytes, offset);
            long length = Zstd.decompressByteArray(plain, 0, plain.length, bytes, offset, frameBytes);
            return new String(plain, 0, (int) length, ISO_8859_1).contains(marker);
        } catch (ZstdException _) {
            return false;
        }
    }

    private boolean isInDeflated(byte[] bytes, int offset, boolean isRaw) {
        try (Inflater inflater = new Inflater(isRaw)) {
            inflater.setInput(bytes, offset, bytes.length - offset);
            return new String(plain, 0, inflater.inflate(plain), ISO_8859_1).contains(marker);
        } catch (DataFormatException _) {
            return false;
        }
    }
}
