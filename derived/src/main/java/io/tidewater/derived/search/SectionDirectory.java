package io.tidewater.derived.search;

import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;

/** Shows a piece's sections to Lucene as read-only files, without copying them. */
final class SectionDirectory extends BaseDirectory {
    private final Map<String, MemorySegment> sections;

    SectionDirectory(Map<String, MemorySegment> sections) {
        super(NoLockFactory.INSTANCE);
        this.sections = sections;
    }

    @Override
    public String[] listAll() {
        return sections.keySet().stream().sorted().toArray(String[]::new);
    }

    @Override
    public long fileLength(String name) throws NoSuchFileException {
        return section(name).byteSize();
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws NoSuchFileException {
        return new SectionInput(name, section(name));
    }

    private MemorySegment section(String name) throws NoSuchFileException {
        MemorySegment section = sections.get(name);
        if (section == null) {
            throw new NoSuchFileException(name);
        }
        return section;
    }

    @Override
    public Set<String> getPendingDeletions() {
        return Set.of();
    }

    @Override
    public void close() {}

    @Override
    public void deleteFile(String name) {
        throw readOnly();
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) {
        throw readOnly();
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) {
        throw readOnly();
    }

    @Override
    public void sync(Collection<String> names) {
        throw readOnly();
    }

    @Override
    public void syncMetaData() {
        throw readOnly();
    }

    @Override
    public void rename(String source, String target) {
        throw readOnly();
    }

    private static UnsupportedOperationException readOnly() {
        return new UnsupportedOperationException("A piece never changes");
    }
}
