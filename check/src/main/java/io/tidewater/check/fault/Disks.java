package io.tidewater.check.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damage to the folder of a node that is not running. It knows nothing of the formats in it. */
final class Disks {
    private static final int FLIPS_PER_FILE = 12;

    private Disks() {}

    static void copy(Path from, Path to) throws IOException {
        Programs.run(List.of("cp", "-a", from.toString(), to.toString()), "");
    }

    /** Flips bits in some files and tears the end off others, and says which. */
    static String corrupt(Path folder, SplittableRandom random) throws IOException {
        List<Path> files;
        try (Stream<Path> tree = Files.walk(folder)) {
            files = tree.filter(Files::isRegularFile).sorted().toList();
        }
        double share = random.nextBoolean() ? 0.15 : 0.6;
        List<String> damage = new ArrayList<>();
        for (Path path : files) {
            if (Files.size(path) > 0 && random.nextDouble() < share) {
                damage.add(corruptFile(path, random) + " " + folder.relativize(path));
            }
        }
        return String.join(", ", damage);
    }

    private static String corruptFile(Path path, SplittableRandom random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            if (random.nextInt(4) == 0) {
                file.setLength(anyOffset(file.length(), random));
                return "tore at " + file.length();
            }
            for (int flip = random.nextInt(FLIPS_PER_FILE); flip >= 0; flip--) {
                long offset = anyOffset(file.length(), random);
                file.seek(offset);
                int old = file.read();
                file.seek(offset);
                file.write(old ^ (1 << random.nextInt(Byte.SIZE)));
            }
            return "flipped";
        }
    }

    /** Leans toward the start, since a file that was allocated ahead is mostly unused. */
    private static long anyOffset(long lengthBytes, SplittableRandom random) {
        return random.nextLong(Math.max(1, lengthBytes >> random.nextInt(10)));
    }
}
