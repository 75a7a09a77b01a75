package io.tidewater.derived.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LuceneLoadingTest {
    @Test
    void theVectorizationIsChosenBeforeAnySearch() throws Exception {
        List<URL> jars = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            jars.add(Path.of(entry).toUri().toURL());
        }
        List<String> loaded = new ArrayList<>();
        ClassLoader usual = Thread.currentThread().getContextClassLoader();
        try (URLClassLoader fresh = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()) {
            @Override
            protected Class<?> findClass(String name) throws ClassNotFoundException {
                loaded.add(name);
                return super.findClass(name);
            }
        }) {
            Thread.currentThread().setContextClassLoader(fresh);
            fresh.loadClass(IndexKind.class.getName()).getMethod("loadLucene").invoke(null);
        } finally {
            Thread.currentThread().setContextClassLoader(usual);
        }
        assertThat(loaded).contains("org.apache.lucene.internal.vectorization.VectorizationProvider$Holder");
    }
}
